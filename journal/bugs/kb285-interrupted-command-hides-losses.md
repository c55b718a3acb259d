# KB285: a rollout that was interrupted in a node's command forgot that node's losses

**Found by** a model reviewing the fix of [KB257](kb257-resumed-rollout-hides-losses.md).

**Symptom.** The rerun printed no loss and exited with 0, after 83 and 35 losses.

**Cause.** A failure was only in memory until the run's report.

**Fix.** The state file has the failures and the loss counts until the run ends. A resumed run reports them, and stops.

**Test.** `rollout::interruptions::resumed_rollout_reports_the_losses_from_before_its_interrupted_command`.

**Cost.** None.
