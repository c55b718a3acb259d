# KB270: a failed reload just after an upgrade took the serving node out of service

**Found by** a model testing deployment.

**Symptom.** Within 2 s of an upgrade in place, a reload with a refused keyring started an interim node, which failed. The serving node then took
no new client: 20 of 20 timed out. After [KB243](kb243-node-stays-withheld-after-foreign-seed-stops.md)'s fix, that still lasted for good if the keyring had the next key ID.

**Cause.** The interim address is a seed of the upgraded node, and in a node's first 2 s one foreign seed withholds it.

**Fix.** That of [KB269](kb269-one-way-outage-withholds-node.md). Its 3 s exceed those 2 s, so an address that the node has heard cannot withhold it alone.

**Test.** `unfit_nodes::new_node_takes_traffic_when_a_seed_that_it_has_heard_returns_with_other_site_keys`.

**Cost.** None known.
