# KB231: a resumed rollout ran its command on a paused node

**Found by** a model reading the operator's tools.

**Symptom.** A rollout failed at a node, which the operator undrained. If that node was paused when the rollout resumed, the command ran
without a drain.

**Cause.** A node that its peers did not list counted as left down by the earlier command.

**Fix.** A node's status names the nodes that are silent and neither drained nor proven dead, and the rollout stops at one of those.

**Test.** `rollout::resumed_rollout_does_not_restart_a_paused_node_that_serves_again`.

**Cost.** A patched node that crashes without `report-exit` needs `declare-dead` before the rollout resumes.
