# KB18: handshakes wait or time out after a crash at peak (open)

**Found by** a model checking the system on overloaded machines.

**Symptom.** Handshakes took 3 to 16 s, or timed out. In the simulator, 120 to 140 of 140 time out while the two survivors of three nodes have more load than CPU time.

**Cause.** By reading: a worker that is behind passes a queued Initial packet to another node once. If that one is behind too, the packet expires without an answer.

**Not tried.** Admitting those clients would stall the established ones. A refusal would end the wait, but also fail clients that a retransmission serves after a short burst.

**Test.** `known_issue_handshakes_time_out_after_a_crash_at_peak`, which is expected to fail.
