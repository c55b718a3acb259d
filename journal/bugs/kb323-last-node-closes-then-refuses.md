# KB323: `--on-timeout close` closed every connection of a drain that was then refused

**Found by** a model testing the operator's tools.

**Symptom.** The only peer was killed in mid-drain. At its deadline the source closed 126 connections, then found that no node would be left, exited with 3, and served again.

**Cause.** `drain.min_serving_nodes` was checked at the start, and once the node was empty, but not before the closes.

**Fix.** A drain that would leave too few serving nodes at its deadline is refused, and closes nothing. SIGTERM still closes. See also [KB322](kb322-last-node-stays-cordoned.md).

**Tests.** `last_node::drain_that_would_leave_too_few_serving_nodes_closes_nothing_at_its_deadline`, and the first test of KB322.

**Cost.** None. A peer that fails in the last 0.7 s before the deadline still counts as serving.
