# H7: the checker accepted a corrupt Handshake packet as keyless

**Found by** a model reviewing `accept_keyless_packet`.

**Symptom.** A Handshake packet that no key decrypted passed P6 if its node had got the client's Initial packet and had sent no Initial packet itself.

**Cause.** The rule is for a handshake whose first flight was dropped, so that no keys are logged. It also matched the connection ID of the handshake that the
client had continued, whose keys are known. A node that had passed an Initial packet on could so send corrupt packets for that handshake.

**Fix.** The rule never applies to that connection ID.

**Test.** `undecryptable_packet_of_the_continued_handshake_violates_p6_at_a_node_that_got_the_initial`.

**A second gap.** After a drain had begun on a node that got the Initial packet, any node could send such a packet. But a draining node gets every Initial packet
that it passes on. The packet's source ID must now be one that the draining node issued: `drain_of_a_node_that_only_passed_the_initial_on_permits_no_keyless_packet`.

**A third gap.** After that drain, any number of nodes could send in turn. Each further sender now needs a drain of the previous one:
`handshake_without_server_hello_may_move_only_in_a_drain_of_the_node_that_got_the_initial`.

**Limit.** The rule still accepts one case that `f22cd66` refused: the drain's target sends for such a handshake, which is
[correct](kb128-lost-finished.md). No record names that target, so any one node counts as it. The packet numbers of a keyless handshake cannot be read, so P2 is not checked for it.
