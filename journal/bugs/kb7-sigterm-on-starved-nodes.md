# KB7: SIGTERM closes connections that a peer could carry (partly fixed)

**Found by** a model checking the system on starved machines. A model then reproduced it in the simulator and with real processes.

**Symptom.** 808 and 1,140 connections were closed at `drain.timeout`. A source that shared its core with 7 busy loops closed 36 to 50 of 50, although its peer was idle.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A source that is far behind works longer between two reads of peer messages than a handoff's timeouts, so every attempt expired | From 300 ms behind, it waits for the target's answers, for three times as long as it has just worked and at most 1 s |
| The answers to its path probes waited behind its client packets | They go to the handoff socket. This change alone moved nothing, and has no test of its own |
| It recalled connections from a target that was busy with their backlog | An overloaded source recalls none for an overload. This follows from reading, and has no test of its own |
| Placement stopped at 85%, also when the alternative was a close | In the last 5 s a REQUEST asks for the reserve, up to 95% |
| Clients acknowledge a target through the source's backlog, so they seemed silent, came back, and closed the target's window | From 1 s behind, no client is overdue and the window does not apply, once [a client has confirmed that target](kb235-starved-source-and-failed-target.md) or in the last 5 s |
| A worker took no command and reported no status for a whole receive batch of up to 2 MB, which took seconds | A batch yields after 20 ms. Only the real runs below cover this |
| A connection that had waited for 5 s got no attempt until the next round, which waits for all confirmations | It is tried again in the last 5 s |
| Each connection with 1% of a core had its own batch | From 300 ms behind, that takes 10% |

**Failed attempts.** Fewer turns between two slices of client packets changed nothing. Short slices on a source that had no connection left slowed its forwarding. A reserve of 97% with smaller recalls: the recalls undid the gain.

**Result.** The real source above moves all 50 in 1.7 to 2.0 s, in 3 of 3 runs.

A real source with 1,000 connections and 80 busy loops on its core closed 228 and lost 2 more. It now moves all, and is safe to stop after 26.4 s (one run each).

**Tests.** `sigterm_of_a_source_with_a_tenth_of_the_needed_cpu_time_closes_no_connection` and `refused_connections_get_another_attempt_before_they_would_be_closed`.
`chaos --peak --scenario source-terminated` is the trial at peak load, and passed its one run. The simulator's `sigterm_of_a_starved_source_moves_every_connection_to_idle_peers` and `sigterm_uses_the_reserve_of_its_peer_before_it_closes_connections`, and
`target_grants_its_reserve_only_to_a_source_that_asks_for_it`. Each fails without its fix.

**Still open.** A simulated source with a twentieth of the CPU time that it needs closes all: `known_issue_sigterm_of_a_starved_source_closes_connections`. That test had a tenth, and its case is now the first test above.
The deadline is not extended while connections move: `drain.timeout` is the operator's limit, and a supervisor such as the kubelet does not wait longer on request. It would not help this case, in which nothing moves.

**Cost.** One flag in REQUEST, which earlier releases ignore. A shutdown can leave a peer at 95%, where simulated replies took up to 103 ms. A source that is far behind gives
up to three quarters of its time to handoffs. If a target fails after its first confirmation, or is first tried in the last 5 s, all of its clients try it, and not 16.
