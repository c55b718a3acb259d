# KB400: a member exited with 0 while a balancer still sent it clients' packets

**Symptom.** Behind a balancer that needed 10 s, a router's SIGTERM stalled clients for 8.3 s. A node did the same after `drain.timeout`,
and its peers then counted it as silent, because it had gone from `drained` to `cordoned`.

**Cause.** Both waits had a fixed end that ignored the traffic: 2 s for a router, and the deadline of the handoffs for a node.

**Fix.** A member forwards while packets with the site's connection IDs arrive and another member could take them, for up to
`drain.balancer_timeout`. Then it exits with 6. Junk has no such ID. The quiet period grows with the packets' mean interval, because
100 clients with a keep-alive of 15 s leave a gap of 1 s in half of all minutes (calculated).

**Tests.** The router's `stop::tests`, `direct_mode::router_forwards_until_its_route_is_withdrawn_or_reports_the_timeout`, and the
controller's `shutdown` tests.
