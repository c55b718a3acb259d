# KB283: the rollout's target check was skipped if the last node was cordoned or empty

**Found by** a model reviewing the fix of [KB263](kb263-rollout-passes-unfit-nodes.md).

**Symptom.** An incompatible patch still reached 3 of 5 nodes.

**Cause.** Only the last node of the queue was asked, and only if it served. A node without connections accepts any protocol and address.

**Fix.** The last queued node with connections is asked, also if it is cordoned. Running a stopped rollout again accepts the node that it
stopped at.

**Test.** `rollout::target_checks::rollout_stops_if_a_patched_node_is_no_longer_a_target`.

**Cost.** One list of the members for each node.
