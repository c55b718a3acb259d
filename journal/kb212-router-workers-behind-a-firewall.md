# KB212: a router's upgrade to more workers is not checked against the firewall (open)

**Found by** a model testing the operator's tools.

**Symptom.** In `relay` mode, an upgrade from 1 to 4 workers behind a firewall that passed only the first worker's ports exited with 0. Clients stalled for 2 to 3 s.

**Cause.** The upgrade only binds the added ports, and nodes reply through every active worker that the router announces.

**Why it is open.** No fix was written. A node sends only to ports of an announced endpoint, and the interim router has other ports than the new one. So a
check before the old process leaves needs a new, negotiated message. The router could also keep a worker inactive until each node has reached it, which needs one too.

**Test.** `upgrade::routers::known_issue_upgrade_adds_a_router_worker_that_nodes_do_not_reach`, which is expected to fail.
