# KB212: a router's upgrade to more workers is not checked against the firewall

**Found by** a model testing the operator's tools.

**Symptom.** In `relay` mode, an upgrade from 1 to 4 workers behind a firewall that passed only the first worker's ports exited with 0. Clients stalled for 2 to 3 s.

**Cause.** The upgrade only bound the added ports, and nodes reply through every active worker that the router announces. The interim router's worker ports were untested too.

**Fix.** Before the interim router starts, the new process listens to the site without joining it. In `relay` mode every node must then reach each of those
tunnel ports. That needs no new message: every release answers a discovery message at the address that it names. The checks of the service addresses
and of free ports run there too, so a refusal no longer leaves the nodes with a silent interim router.

**Tests.** `upgrade::firewalls::upgrade_adds_no_router_worker_that_nodes_do_not_reach` and the two after it. Its expected-failure form once took over 15 s in six runs that started together,
and the cause is unknown. In 150 runs, six at once on 2 cores, the same upgrade has since taken at most 2.2 s. The only slow step that was found is the
backtrace of its panic, at 1 s, and it no longer panics.

**Cost.** Two datagrams for each node and port, and a few round trips before each upgrade of a router. A refusal takes 2 s.
