# KB351: a client that returned from an outage was moved to another node

**Found by** a model repeating CI's tests, in the interoperability suite's `firefox::black_hole`.

**Symptom.** "ticks came from nodes [3, 1, 3, 2, 1, 2], expected [3, 1, 2]". Node 2 had logged that its client acknowledged none of its packets. Nothing was lost.

**Cause.** The client was unreachable during its handoff, and returned just after a probe of the target. The congestion window was full and the next probe was 2.2 s away, so
the target sent only ACK frames, which Firefox does not acknowledge. After 0.5 s, the target took it for a client that sends and receives nothing. A client's packet
caused a PING only from a probe timeout of 4 s on.

**Fix.** If two probe timeouts have passed, the client's first packet after a handoff gets an ack-eliciting answer, whatever the window is.

**Result.** The case was changed temporarily, to fill the window and to end the outage just after a probe. It failed in 8 of 12 runs before, and in 0 of 20 after.

**Test.** `confirmation::client_that_returns_between_two_probes_gets_one_packet_to_acknowledge`.

**Cost.** One packet for each handoff of such a client. If that packet is lost, the connection can still move on.
