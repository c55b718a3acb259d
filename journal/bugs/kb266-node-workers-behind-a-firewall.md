# KB266: a node upgraded to more workers than the firewall passes failed new clients

**Found by** a model testing deployments.

**Symptom.** After an upgrade from 1 to 3 workers, the node was ready, and 28 of 100 new clients timed out.

**Cause.** The upgrade only bound the added ports. The first test of the way to them was the second drain, after the old process had exited.

**Fix.** The check of [KB212](kb212-router-workers-behind-a-firewall.md) runs before the interim node starts. Every node must reach both ports of each added
worker, and every router its tunnel port.

**Test.** `upgrade::firewalls::upgrade_adds_no_node_worker_that_members_do_not_reach`.

**Cost.** Only an upgrade that adds workers has any: two datagrams for each member and port. A refusal takes 2 s.
