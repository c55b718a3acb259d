# KB18: handshakes wait or time out after a crash at peak (partly fixed)

**Found by** a model checking the system on overloaded machines.

**Symptom.** Handshakes took 3 to 16 s, or timed out. In the simulator, 120 to 140 of 140 timed out while the two survivors of three nodes have more load than CPU time.

**Cause.** A worker that is behind passes a queued Initial packet to another node once. If that one is behind too, the packet expires without an answer.

**Fix.** A worker that is behind but not overloaded starts such a handshake after 1 s. One that has been overloaded for 2 s refuses it, if its node has no spare CPU time and no node is emptier.
In the simulated case none times out. On 24 real nodes that shared 2 cores with 12 busy loops, timeouts fell from 944 to 188, with about the same stalls (one run each).

**Tests.** `handshakes_after_a_crash_at_peak_are_completed_or_refused` and `worker_that_stays_behind_without_an_overload_starts_handshakes_after_a_second`.

**Still open.** Handshakes time out while an overload begins or fluctuates: `known_issue_handshakes_time_out_while_an_overload_begins`. Neither a count of overloaded samples that decays, nor a refusal
of every handshake that another node has passed on, changed that.

**Cost.** A client that a retransmission would have served after an overload of over 2 s now gets CONNECTION_REFUSED.
