# KB286: a healthy rollout stopped at a patched node that was full

**Found by** a model reviewing the fix of [KB263](kb263-rollout-passes-unfit-nodes.md), which caused it.

**Symptom.** New clients filled a small node after its restart, and the rollout exited with 1.

**Cause.** The check took every rejection for unfitness.

**Fix.** It accepts a node that only lacks room.

**Test.** `rollout::target_checks::rollout_accepts_a_patched_node_that_is_full`.

**Cost.** None.
