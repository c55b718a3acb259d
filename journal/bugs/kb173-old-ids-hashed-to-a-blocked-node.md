# KB173: offline clients' IDs were hashed to a node that got no client packets

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** The drain avoided that node and exited with 0. Then 13 to 23 of 40 returning clients got no answer.

**Cause.** Routers hash a drained node's IDs to every serving node.

**Fix.** With unconfirmed clients, the source stays `draining` while a serving node that it has checked gets no client packets.

**Test.** `client_paths::offline_clients_keep_the_source_while_a_serving_node_gets_no_packets`.

**Cost.** Such a drain times out unless that node is repaired or cordoned.
