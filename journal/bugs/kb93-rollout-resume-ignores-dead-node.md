# KB93: a resumed rollout ignored a patched node that had died

**Found by** a model testing the operator's tools.

**Symptom.** It patched the other nodes, and exited with 0 and no `absent` node.

**Cause.** Every node of the state file was removed from `absent`, and only nodes that this invocation had patched were checked.

**Fix.** A resumed rollout patches nothing while a patched node is down, unless `--skip` names it. The first attempt failed before the
report, so `--json` printed nothing. Saving the incarnations was rejected: a rollout that stopped because a patched node restarted could
then never be resumed.

**Test.** `rollout::resumed_rollout_stops_at_a_patched_node_that_has_died`.

**Cost.** None.
