# KB349: `keys retire connection-id` stopped waiting for the clients of a node that was cut off

**Found by** a model testing the operator's tools.

**Symptom.** While `retire` waited for 20 offline clients, their node was cut off for 1.2 s. With 12 nodes, about 1 outage in 5 made it exit with 0, and the reload lost the clients.

**Cause.** Each attempt fetched the member list three times, and checked only the first for absent nodes. A node that left in between was not asked for its connections.

**Fix.** Every list is checked.

**Test.** `connection_ids_are_not_replaced_while_a_node_is_absent`.

**Cost.** None while every node is a member.
