# KB261: a router that lost only its link to the clients took its listeners with it

**Found by** a model checking clients' histories.

**Symptom.** In `relay` mode, one of two routers lost its uplink, and the balancer used the other after 0.3 s. 22 to 24 of 40 clients that only listened timed out. Killing that router lost none.

**Cause.** Replies follow the router of the client's latest packet while that router's heartbeats arrive, and a listener sends only after it receives.

**Fix.** After two probe timeouts of silence, and whenever the silence has doubled, the connection sends an extra PING through another router. Its acknowledgment moves the route.

**Failed attempt.** Counting probe timeouts came too late, because each new tick postponed them until the congestion window was full.

**Rejected.** Alternating the routers would halve the probes that pass a router's NAT. A copy of each reply would repeat packet numbers in every client outage.

**Test.** `routers::listeners_survive_when_their_router_loses_only_its_link_to_the_clients`.

**Cost.** A few more packets in a client's outage, in `relay` mode with several routers. The check after each turn of a connection is not measured.
