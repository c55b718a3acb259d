# KB366: a connection that moved between two workers counted twice

**Found by** a model repeating CI's tests on busy cores.

**Symptom.** `room_above_a_workers_share_of_the_limit_gets_its_joins_and_moves` failed in 11 of 808 runs at 40 copies on 4 cores. In 10, a node with
`limits.max_connections = 60` refused up to 4 of its 50 clients. In one, the drain was refused: "the targets have room for 60 connections, but 100 must move".
No established connection was lost.

**Cause.** The product was wrong in both. A joining connection has an entry on both workers while it moves, and admission counted both. The workers also report
at different times, so the controller counted a room that had just moved on both.

**Fix.** A node refuses a client only if its running connections reach the limit. If the entries of handoffs fill the rest, it drops the Initial packet, and the
retransmission gets the answer. A node that holds a group checks its targets for 0.5 s before it refuses a drain, as every node does for a lack of spare capacity.
The test then passed 1,086 of 1,086 runs at 32 copies, with single threads stopped for 20 to 200 ms.

**Failed attempt.** Delaying the drain's refusal only while a worker reported a handoff left 1 failure in 1,179 such runs.

**Tests.** `connection_that_moves_between_workers_causes_no_refusal_below_the_limit` and `group_that_counts_twice_while_it_moves_between_workers_causes_no_refusal`.

**Cost.** A client of a full node waits for a retransmission while that node has a handoff in progress. A node with groups refuses a drain up to 0.5 s later.
