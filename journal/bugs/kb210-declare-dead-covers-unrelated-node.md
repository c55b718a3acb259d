# KB210: `declare-dead` covered an unrelated node with the interim ID

**Found by** a model testing the operator's tools.

**Symptom.** With nodes 1 and 32769 on different machines, `declare-dead --node 1` was refused while 32769 served. If that node was paused,
it was declared dead too, and lost its clients.

**Cause.** The declaration took the ID `server_id + 32768` for the same machine.

**Fix.** A process with that ID is covered only if it has the IP address of a known process of the node, or if none is known.

**Test.** `deaths::declaration_spares_a_node_with_the_interim_id_on_another_machine`.

**Cost.** None.
