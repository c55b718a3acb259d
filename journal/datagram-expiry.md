# When datagrams expire

**Problem.** The send queue held 128 KiB and dropped only when full, and the gateway's held 1 s more. On a slow downlink datagrams arrived
seconds late, and their strict priority starved streams. But a burst, a long round trip or a handoff must lose none.

| Option | Result |
|---|---|
| A fixed lifetime | Not built. Slow start needs 3 round trips for 120 kB, so any lifetime below 500 ms drops a burst at 170 ms |
| Expire once the controller has left slow start | Not built. It depends on the controller, and one random loss would make each later burst expire |
| Expire when a backlog has lasted a lifetime, and either 8 least round trips or the round trip shows a queue | Met the age limit. But a step of the round trip by 480 ms looks like a queue: 100 simulated clients lost 2,998 datagrams |
| The same, with no new verdict while a probe is unanswered, and 8 current round trips once one exceeds the age limit | Chosen. Those clients lose none |

The lifetime is 380 ms minus the round trip, and at least 100 ms. A freeze counts towards a datagram's age, but not towards the backlog.
Streams get the next packet once datagrams have sent three times their bytes. One datagram beside a download never reaches that.

| One client, emulated path with 40 ms, one run each | 0.1.1 | Now |
|---|---|---|
| Largest age: echo of 1.2 Mbit/s on 1 Mbit/s, 100 ms queue | 1,194 ms | 395 ms |
| Largest age: gateway, 0.64 on 0.5 Mbit/s, 100 ms queue | 3,309 ms | 378 ms |

In virtual time, with 0.5 to 3 Mbit/s, 10 to 150 ms, 1.2 to 5 times the link's rate and three handoffs, the largest age was about 400 ms,
and datagrams filled at least 93% of the link (`datagram_expiry.rs`).

**What remains.** Time in the path's own queue is the congestion controller's to bound. A round trip that rises in two steps, to 260 and
then 500 ms, still passes for a queue, and cost 7 of 350 datagrams. Time in a connector and on its link is not counted, because the link's frames have no age.
