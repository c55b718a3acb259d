# KB293: a full congestion window blocked the PING through another router

**Found by** a model reviewing the fix of [KB261](kb261-router-without-uplink.md).

**Symptom.** When their router lost its uplink, listeners with 60 kB/s or more stalled for 5 to 10 s, and some timed out.

**Cause.** A PING needs room in the congestion window, which their unacknowledged packets filled.

**Fix.** Without that room the packet is a probe, which the window does not block.

**Test.** The last case of `routers::listeners_survive_when_their_router_loses_only_its_link_to_the_clients`.

**Cost.** One packet beyond the window for each doubling of a silence.
