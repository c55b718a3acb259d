# KB269: a node with correct keys was withheld after a restart in a one-way outage

**Found by** a model testing deployment.

**Symptom.** Node 2 could not hear node 1, which restarted. Node 1 failed `/ready` and blamed the keyrings, and 20 of 20 new clients timed out.

**Cause.** Node 2 still addressed the earlier process, and such heartbeats are unreadable. They counted as a foreign key, although node 2's
discovery messages were authentic. [KB243](kb243-node-stays-withheld-after-foreign-seed-stops.md)'s fix ended that only when node 2 stopped.

**Fix.** An address that has used the local active key in the last 3 s counts for the node, and not against it. The same rule fixes
[KB270](kb270-failed-upgrade-withholds-old-node.md). Another accepted key is not enough, because its sender may have retired the local one.
A sender on the other side of a `keys activate` has the same keys, which the fingerprint in its messages shows, so it counts too.

**Tests.** `unfit_nodes::node_that_restarts_while_its_seed_cannot_hear_it_takes_traffic`, `node_that_restarts_unheard_during_a_key_activation_takes_traffic`
and, for a retired key, `node_that_restarts_with_a_retired_active_key_and_the_current_one_is_withheld`.

**Cost.** A map update for each heartbeat, not measured.
