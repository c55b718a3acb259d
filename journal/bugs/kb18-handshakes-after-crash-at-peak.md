# KB18: handshakes wait or time out after a crash at peak (partly fixed)

**Found by** a model checking the system on overloaded machines.

**Symptom.** Handshakes took 3 to 16 s, or timed out. In the simulator, 120 to 140 of 140 timed out while the two survivors of three nodes have more load than CPU time.

**Cause.** A worker that is behind passes a queued Initial packet to another node once. If that one is behind too, the packet expires without an answer.

**Fix.** A worker that is behind but not overloaded starts such a handshake after 1 s. One that [uploads keep behind](kb236-uploads-cause-refusals.md) starts it without that wait.

**Test.** `worker_that_stays_behind_without_an_overload_starts_handshakes_after_a_second`.

**Attempt, which was undone.** A worker refused handshakes after 2 s of overload, if its node had no spare CPU time and no node was emptier. None timed out in the simulated case, and on 24 real nodes
timeouts fell from 944 to 188 (one run each). It also refused clients that would have been served: see [KB236](kb236-uploads-cause-refusals.md). It still left timeouts while an overload began,
also with a count of overloaded samples that decays, or a refusal of every handshake that another node has passed on.

**Attempt, which was not kept.** An overloaded worker started overdue handshakes too, in a twentieth of its time. In six simulated crashes no handshake timed out, against 50 to 140.
But the largest stall rose from 0.5 to 3 s to 3 to 13 s: each new client adds lasting load that the site has no CPU time for.

**Still open.** Handshakes time out on a site that lacks the CPU time for more clients: `known_issue_handshakes_time_out_after_a_crash_at_peak` and `known_issue_handshakes_time_out_while_an_overload_begins`.

**Cost.** A worker that is behind gives up to one slice in 10 ms to overdue handshakes. Not measured.
