# KB319: an aborted handoff lost the reply that a backend wrote before its reset

**Found by** a model testing the gateway.

**Symptom.** After a freeze that ended on the source, 2 to 7 of 100 streams got reset 0x4712 with none of their 1,000 bytes.

**Cause.** A node drops a frozen connection's frames, because its next attachment repeats them. The previous attachment's `ChannelFailed` could arrive
after the resume, and reset the stream before the repeated bytes.

**Fix.** The frame carries the offset of the output's end. A node ignores it until it has those bytes, and the connector repeats it after them.

**Test.** `simulation::resets::reset_waits_for_a_reply_that_arrived_during_an_aborted_handoff`.

**Cost.** 8 more bytes at the end of that frame, which earlier releases skip. The fix needs both the node and the connector.
