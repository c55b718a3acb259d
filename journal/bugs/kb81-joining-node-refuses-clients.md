# KB81: a restarting node refused clients

**Found by** a model testing routing and crashes.

**Symptom.** 3 to 12 of 30 clients got CONNECTION_REFUSED while the only node restarted after a crash.

**Cause.** The node takes its predecessor's packets before it has joined. With no other node to pass an Initial packet to, it refused the
client.

**Fix.** A node that is serving but does not accept yet drops the packet and counts it, so the client's retransmission is served.

**Tests.** `admission::starting_node_serves_a_client_at_its_retransmission_instead_of_refusing_it`.

**Cost.** Those clients wait for their first probe timeout, typically 1 s.
