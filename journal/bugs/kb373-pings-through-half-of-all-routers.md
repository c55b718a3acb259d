# KB373: a silent client got PINGs through half of all routers

**Symptom.** With 40 routers, a client that was silent for 3 s got 90 packets, against 10 with one router. With 80 routers and 6 million
connections, a little packet loss made the nodes send five times as much, and the site never recovered.

**Cause.** The fix of [KB315](kb315-random-choice-of-router.md) let each connection decide alone that its router had failed.

**Fix.** A worker records when each router last delivered a client packet. While a router delivers any, its silent clients get one PING for each
doubling of their silence. Otherwise further PINGs draw on a budget that received packets refill, and cost 16 times as much if no router delivers.

**Result.** 14.4 packets with 40 routers, and 12.1 with one (one run each).

**Rejected.** One PING for each doubling in all cases brings KB315 back: an idle timeout has room for only 3 to 5 doublings.

**Later.** The PINGs now draw on [the recovery budget](../overload-collapse.md): 6.7 packets with 40 routers, and 10.9 with one.

**Tests.** `router_activity::tests` and `stability::probes_for_silent_clients_stay_within_the_budget`.
