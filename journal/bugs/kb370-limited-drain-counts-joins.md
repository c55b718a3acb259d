# KB370 (open): a small `drain --limit` counts joins as its moves, and can pass a broken target

**Found by** a model reviewing the fixes of drains. `f22cd66` has it too.

**Symptom.** No room fitted a limit of 1 or 5, so the drain listed only clients between two rooms. It exited with 0 in 8 of 8 runs, although the target's replies were dropped. `confirmed` was 0, and nothing was lost.
In 1 or 2 of 8 runs with a limit of 1, `moved` was 1 although no connection had left the node.

**Cause.** By reading: a join's move counts for the drain if the connection is in its queue, also within the node. A connection that does reach the target returns with its next join, before it has a result.

**Not fixed.** No fix was tried. A limited drain would have to skip connections with a pending join, and replace those that a join takes.

**Test.** `known_issue_limited_drain_counts_a_join_within_its_node` shows the wrong count.
