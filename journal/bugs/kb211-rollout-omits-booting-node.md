# KB211: `rollout` omitted a node that joined as it started

**Found by** a model testing the operator's tools.

**Symptom.** A configured node was neither patched nor reported, and the command exited with 0.

**Cause.** The nodes to patch came from one list of members, and the absent ones from a second.

**Fix.** Both come from one list.

**Test.** `rollout::node_that_joins_as_the_rollout_starts_is_reported_as_absent`.

**Cost.** None.
