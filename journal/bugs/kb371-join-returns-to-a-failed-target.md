# KB371, KB372: a pending join took a connection back to a target that could not reach its client

**Symptom.** Clients pipelined joins to rooms on a node whose replies to them were dropped, and their source paused for 3.5 s. With two nodes (KB371), 1 of 10 clients timed out. With three (KB372), 10 of 10 did.

**Cause.** The connection was taken from the target, as it should be. Its next join moved it back within milliseconds, before the client's acknowledgement had reached the node that worked.
It therefore arrived as a connection whose client had been silent before. Both the source's confirmation query and the target's arrival check excuse such a connection, so nothing moved it again.

**Fix.** A join leaves a node only when the client has confirmed that node, or after four probe timeouts. A join may still try the failed target again, with a doubling backoff, but it is then recalled.

**Cost.** Each further join of a pipeline that changes the node takes one more round trip of the client.

**Test.** `room_joins::join_waits_for_the_client_to_confirm_a_node_before_it_leaves_that_node`.

Drains had the same gap: [KB510](kb510-drain-returns-to-a-failed-target.md).
