# KB18: handshakes wait or time out after a crash at peak (fixed)

**Found by** a model checking the system on overloaded machines.

**Symptom.** Handshakes took 3 to 16 s, or timed out. In the simulator, 120 to 140 of 140 timed out while the two survivors of three nodes had more load than CPU time.

**Cause.** A worker that was behind passed a queued Initial packet to another node once. If that one was behind too, the packet expired without an answer.

**Fix.** Every validated handshake is started or refused: see [handshake storms](../handshake-storms.md).

**Earlier attempts.** Refusing after 2 s of overload also refused clients beside uploads ([KB236](kb236-uploads-cause-refusals.md)), and left timeouts while an overload began.
Starting overdue handshakes on an overloaded worker ended the timeouts, but the largest stall rose from 0.5 to 3 s to 3 to 13 s.

**Tests.** `handshakes_complete_or_are_refused_after_a_crash_at_peak` and `handshakes_complete_or_are_refused_while_an_overload_begins`.
