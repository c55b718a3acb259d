# KB315: listeners timed out when two of three routers lost their link to the clients

**Found by** a model reviewing the fixes of [KB261](kb261-router-without-uplink.md) and [KB293](kb293-full-window-blocks-ping.md).

**Symptom.** In `relay` mode, 4 to 7 of 100 clients that only listened timed out after 5 s, although one router served.

**Cause.** Each PING went through a pseudo-random other router. An idle timeout has room for 3 to 5 PINGs, and all could go to the
other failed router. The copies of replies for a dead router were sent in the same way.

**Fix.** Each connection takes the other routers in turn. Each doubling of a silence sends PINGs through half of them, so two doublings reach all.

**What remains.** If another router has the same service address, routers with a different one get no PING:
`known_issue_router_with_another_service_address_gets_no_ping`.

**Tests.** `routers::listeners_survive_when_all_routers_but_one_lose_their_link_to_the_clients` and
`copies_of_one_connection_reach_each_router_in_turn`.

**Cost.** With four or more routers, a silent client gets more than one PING for each doubling. Not measured.
