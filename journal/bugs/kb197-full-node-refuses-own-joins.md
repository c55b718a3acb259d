# KB197: a full node's clients could not join its rooms

**Found by** a model testing groups.

**Symptom.** On a node with 40 of 40 connections, 30 of 39 joins failed after 5 s.

**Cause.** A move between two workers was charged against the node's limit, although it adds no connection.

**Fix.** With groups, a move within a node needs no free slot.

**Test.** `room_joins::clients_of_a_node_at_its_connection_limit_join_its_rooms`.

**Cost.** None.
