# KB26: one handshake timed out in a soak (both causes that fit it are fixed)

**Found by** a model running [an hour of drains](../fleet-rollout.md#an-hour-of-drains): 1 of 3,026 new connections timed out before its first reply. There is no capture, so its cause is not established.

**Causes that fit.** Routing changes between the two datagrams of a post-quantum ClientHello, and two nodes answer with the same Initial keys. The client follows the first, but records the other's packet
numbers too, and discards lower ones as duplicates.

| Case | Fix |
|---|---|
| Each node gets one part | [A node that has acknowledged a part continues above 2³⁰](../outages.md#handshakes) |
| The second node gets both parts, as from a retransmission. It then continues above 2³⁰ too, and in 8 of 20 seeds its number was the higher one | That range is halved. A node moves on to the upper half once an Initial packet has its own connection ID, which shows that the client follows it |

A model found the second case by delivering the two parts to two nodes in each of 30 orders. Eight of them failed. Another model showed it [with real processes](kb273-two-nodes-answer-a-handshake.md).

**Not reproduced otherwise.** 4,800 simulated handshakes of one datagram during back-to-back drains, half of them with 2% loss, had no failure.
Handshakes also time out on an overloaded site, with or without a drain: see [KB18](kb18-handshakes-after-crash-at-peak.md).

**Tests.** `handshake_completes_when_two_nodes_each_get_half_of_the_client_hello` and `handshake_completes_when_a_second_node_gets_the_whole_client_hello`.

**Cost.** None to formats or the peer protocol. If the second node runs an earlier release, its number can still be the higher one.
