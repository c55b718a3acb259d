# KB329: a cordoned node that was cut off rejoined the balancer

**Found by** a model reviewing the fix of [KB322](kb322-last-node-stays-cordoned.md), which caused it.

**Symptom.** It passed `/ready`, got a third of all packets, and could not forward them. The healthy nodes lost 70 of 200 connections.

**Cause.** A cordoned node with connections was ready while it heard no serving peer. It cannot tell its own isolation from their crash.

**Fix.** That half of KB322's fix is undone.

**Test.** `last_node::cordoned_node_that_is_cut_off_stays_out_of_the_balancer`, which has the opposite assertion of the test of that half.

**Cost.** Behind a balancer that follows `/ready`, a cordoned node's clients time out if every serving node crashes, unless an operator runs
`undrain`.
