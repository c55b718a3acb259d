# KB313: a drain's targets left out the only node with slots for its largest group

**Found by** a model checking clients' histories.

**Symptom.** With 14 peers, of which one could take a room of 150, the drain took over 10 s and froze the room 47 times.

**Cause.** The check of the largest group used every node, but the choice of 8 targets ignored the group.

**Fix.** If no chosen target has the slots, one that has them is added. The same drain took 0.3 s, with no aborted freeze.

**Test.** `plan::tests::targets_include_the_only_node_with_slots_for_the_largest_group`.

**Cost.** The added target may be one that a rollout has not patched yet.
