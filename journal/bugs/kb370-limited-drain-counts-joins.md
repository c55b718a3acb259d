# KB370: a small `drain --limit` counted joins as its moves, and can pass a broken target

**Found by** a model reviewing the fixes of drains. `f22cd66` has it too.

**Symptom.** No room fitted a limit of 1 or 5, so the drain listed only clients between two rooms. It exited with 0 in 8 of 8 runs, although the target's replies were dropped. `confirmed` was 0, and nothing was lost.
In 1 or 2 of 8 runs with a limit of 1, `moved` was 1 although no connection had left the node.

**Cause.** A join's move counted for the drain if the connection was in its queue, also within the node. A connection that did reach the target returned with its next join, before it had a result.

**Fix.** A join counts only for a drain without a limit, and only if it leaves the node. [KB371](kb371-join-returns-to-a-failed-target.md)'s wait keeps a connection on the target for a result.

A connection that starts to join now leaves a limited drain, which [lists another](../move-queue.md) in its place. Before, such a drain could end with fewer moves than its limit.

**Tests.** `limited_drain_does_not_count_a_join_within_its_node` and `limited_drain_replaces_the_connections_that_joins_take`.
