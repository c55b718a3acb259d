# KB725: a drain reported a dead target's connections as unrecovered, although standbys had them

**Cause.** The source knew only that the target's process had gone. It waited 5 s for it, and `drain` exited with 6, which stops a rollout.

**Fix.** A successor that has all connections of its owner tells every node that is not serving, and each recent source. A target counts as drained once all its workers are
replaced. If some are not, all its connections still count as unrecovered, because the source does not know which worker had which.

**Tests.** `drain_reports_no_loss_if_standbys_have_replaced_its_dead_target`, `drain_reports_the_connections_of_a_target_that_dies_with_its_standbys`, and the `no_kill_at_any_step` tests.
