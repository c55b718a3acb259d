# KB252: a seed that took no groups after a cold restart named no node

**Found by** a model reviewing the fix of [KB11](kb11-seeds-restart-while-cut-off.md).

**Symptom.** One node's list on disk named a node that was gone, so all joins failed. The warning of every other node listed no silent node and no absent seed.

**Cause.** The node with that list confirms no roster, and the warning covered only nodes that do not answer at all.

**Fix.** The warning also names the nodes that answer but do not confirm. Their own warning names the missing node for `declare-dead`.

**Test.** `enrollment::tests::node_that_answers_without_a_confirmation_is_named`.

**Cost.** None.
