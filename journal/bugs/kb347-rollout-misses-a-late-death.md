# KB347: `rollout` exited with 0 although a patched node had died during the last node's turn

**Found by** a model testing the operator's tools.

**Symptom.** A patched node was killed during the last node's command, with 53 to 80 of 150 connections. The report had no failure, in 4 of 4 runs.

**Cause.** Patched nodes were checked only before each drain.

**Fix.** A rollout without a failure ends by asking each patched node for its incarnation. Heartbeats would miss a death in the last second.

**Test.** `rollout_fails_if_a_patched_node_restarts_during_the_last_command`.

**Cost.** One admin connection to each patched node. Not measured.
