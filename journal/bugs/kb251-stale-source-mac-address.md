# KB251: replies through `AF_XDP` kept the interface's old MAC address

**Found by** a model recording clients' requests.

**Symptom.** A target's MAC address had changed, behind a port that accepts only the current one. `drain` exited with 0, and 60 of 60
clients timed out.

**Cause.** The socket read the address once. The confirmation did not notice, because a packet of 1,200 bytes takes the ordinary socket.

**Fix.** A sending worker reads the address and the MTU every 100 ms, so its frames equal the kernel's. The confirmation is unchanged:
through `AF_XDP` it would miss a firewall that drops the socket's replies.

**Test.** `fast_path::interfaces::replies_carry_the_current_mac_address_of_the_interface`.

**Cost.** One clock read for each batch, and about ten system calls every 100 ms for each worker. Not measured.

**A second case.** The route query lacked the protocol and the source port, so short replies ignored a rule that matched those, and 60 of 60 clients
timed out. It has both now: `fast_path::networks::replies_follow_a_routing_rule_for_the_service_port`. A rule for the client's port or a mark is still ignored.
