# KB146: a target's worker balancing hid connections from the source's recall

**Found by** a model that checked clients' histories, and by a model testing clients and applications.

**Symptom.** After a target of 8 workers lost its path to clients in mid-drain, 9 to 152 of 800 connections timed out. The drain reported
none as lost or unrecovered.

**Cause.** A source asks only the worker that it gave a connection to, and takes `Absent` for an ended connection. A saturated worker moved
arrivals at once, and any worker did after 15 s, although a drain can last longer.

**Fix.** A connection from another node stays on its worker while any node is draining, and for 15 s after that worker's latest arrival from
another node.

**Test.** `balancing::saturated_target_keeps_arrivals_on_the_worker_that_a_recall_asks` in the simulator.

**Cost.** Meanwhile a saturated worker can give away only connections that started on its node.
