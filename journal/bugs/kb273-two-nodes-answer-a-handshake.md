# KB273: a handshake that two nodes answer times out (fixed)

**Found by** a model testing drains and restarts with post-quantum clients: 35 of about 8,000 handshakes timed out.

**Symptom.** A client with a ClientHello of two datagrams loses the first node's answer, and the handshake hash changes. Both nodes then retransmit to it until it times out.

**Cause.** The client follows the second node, which has acknowledged a part of the repeated ClientHello. The first node's ServerHello arrives next, and in half of the cases has the higher packet number,
because both nodes drew from one range. quinn then discards the second node's Initial packets as duplicates.

**Fix.** That of [KB26](kb26-handshake-timeout-in-a-soak.md): the node whose connection ID the client uses continues in a higher range.

**Result.** With real processes, 0 of 600 handshakes failed in each of three runs, against 58 and 48 before. The control, in which the hash stays, passes.

**Test.** `handshake_completes_when_a_second_node_gets_the_whole_client_hello`, whose last order is this case.

**Cost.** Such a handshake waits for one probe timeout of the client.
