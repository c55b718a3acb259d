# KB361: a resumed `rollout --in-place` exited with 0 after its interrupted upgrade had lost connections

**Found by** a model testing the operator's tools.

**Symptom.** The rollout got SIGTERM during an upgrade, whose new process then crashed with 16 connections. The next run reported no loss. An uninterrupted run exited with 1, but counted no loss either.

**Cause.** Losses came only from the new process's status. If the old process went on running, nothing read its drain.

**Failed attempt.** Counting the losses of that drain passed its own test, but not the finder's script. The old process cancels the drain when its successor disappears, and counts no loss.

**Fix.** A resumed rollout fails if that drain has moved connections. The state file has the duration of the node's last known drain, so neither an earlier one nor a reported one counts.

**Test.** `resumed_rollout_in_place_reports_an_undone_upgrade_once`.

**Cost.** One optional field in the state file. The failure is also reported if the connections came back, or if an operator drained and undrained the node between the runs. A `rebalance` from that node hides it.
An uninterrupted run has only the command's message and no count, and the next run can fail once more for the same loss.
