# KB431: a source with little spare packet rate moved nothing

**Symptom.** With 30% to spare on its interface, a node moved no connection in 12 s, and SIGTERM closed all 963.

**Cause.** Its own path checks and requests for credit kept its queue as long as their fixed timeout.

**Fix.** Checks sample the routers. During congestion, checks and requests draw on the recovery budget, and a request's timeout follows the round trip
([figures](../overload-collapse.md#a-drain-congested-its-own-network)).

**Cost.** With over 8 routers, a firewall between one router and a node that gets no connections is found only if that pair is in the sample.

**Tests.** `stability::drain_that_saturates_the_network_slows_down_and_loses_nothing` and
`stability::probes_of_a_drain_do_not_grow_with_the_number_of_routers`.
