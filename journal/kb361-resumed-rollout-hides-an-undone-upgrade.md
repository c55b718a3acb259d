# KB361: a resumed `rollout --in-place` exited with 0 after its interrupted upgrade had lost connections

**Found by** a model testing the operator's tools.

**Symptom.** The rollout got SIGTERM during an upgrade, whose new process then crashed with 16 connections. The next run reported no loss. An uninterrupted run exited with 1, but counted no loss either.

**Cause.** Losses came only from the new process's status. If the old process went on running, nothing read its drain.

**Fix.** The rollout counts that drain if it has losses. The state file has the duration of the node's last known drain, so neither an earlier one nor a reported one counts.

**Test.** `resumed_rollout_in_place_reports_the_losses_of_an_undone_upgrade_once`.

**Cost.** One optional field in the state file. If a further drain of that node precedes the next run, the losses are still missed.
