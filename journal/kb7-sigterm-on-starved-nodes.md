# KB7: SIGTERM closes connections that a peer could carry (partly fixed)

**Found by** a model checking the system on starved machines. A model then reproduced it in the simulator and with real processes.

**Symptom.** 808 and 1,140 connections were closed at `drain.timeout`. A source that shared its core with 7 busy loops closed 36 to 50 of 50, although its peer was idle.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A source that is far behind works longer between two reads of peer messages than a handoff's timeouts, so every attempt expired | From 300 ms behind, it waits for the target's answers, for as long as it has just worked and at most 100 ms |
| The answers to its path probes waited behind its client packets | They go to the handoff socket. This change alone moved nothing, and has no test of its own |
| It recalled connections from a target that was busy with their backlog | An overloaded source recalls none for an overload. This follows from reading, and has no test of its own |
| Placement stopped at 85%, also when the alternative was a close | In the last 5 s a REQUEST asks for the reserve, up to 95% |

**Failed attempt.** A reserve of 97% with smaller recalls: the recalls undid the gain.

**Result.** The real source above moves all 50 in 1.7 to 2.0 s, in 3 of 3 runs.

**Tests.** The simulator's `sigterm_of_a_starved_source_moves_every_connection_to_idle_peers` and `sigterm_uses_the_reserve_of_its_peer_before_it_closes_connections`, and
`target_grants_its_reserve_only_to_a_source_that_asks_for_it`. Each fails without its fix.

**Still open.** A simulated source with a sixth of the CPU time that it needs closes about 40 of 50 within 12 s: `known_issue_sigterm_of_a_starved_source_closes_connections`, which starves it further.

**Cost.** One flag in REQUEST, which earlier releases ignore. A shutdown can leave a peer at 95%, where simulated replies took up to 103 ms. A source that is far behind gives
up to half of its time to handoffs.
