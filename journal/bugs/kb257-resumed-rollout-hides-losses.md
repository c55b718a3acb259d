# KB257: a resumed rollout ignored the losses of the drain that it had started

**Found by** a model testing the operator's tools.

**Symptom.** `rollout` was interrupted during a drain, whose target then crashed. Run again, it reported no loss and exited with 0, after 33
losses.

**Cause.** It skipped a drained node's drain, and with it the report.

**Fix.** The state file names the process whose drain was requested, until a report has counted that drain. If that process has been
replaced, the loss is unknown, and the rollout stops. An operator's own earlier drain is still left out.

**Test.** `rollout::interruptions::resumed_rollout_reports_the_losses_of_the_drain_that_it_had_started`.

**Cost.** Two more writes of the state file for each node.
