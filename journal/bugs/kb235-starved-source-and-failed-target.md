# KB235: a starved source sends every connection to a target whose replies are dropped

**Found by** a model reviewing the fix of [KB7](kb7-sigterm-on-starved-nodes.md), which caused it.

**Symptom.** With real processes, `drain` moved every connection without a confirmation, and 8 to 74% timed out, against 0 to 6% before that fix.

**Causes.** A source that was 1 s behind lifted a target's window unless a client had failed there, which it could not see in its backlog. It also took a returned client for silent
while the answer waited in that backlog, and then moved it again without a confirmation.

**Fix.** It lifts the window only for a confirmed target, or in the last 5 s before it would close the connections. While it is 300 ms behind, it waits for a returned client's answer.

**Test.** `starved_source_sends_only_its_first_16_connections_to_a_target_without_replies`. Without the fix, all 50 move.

**The first 16 connections.** The source recalled them, but worked for longer between two reads of peer messages than the target waits for READY, so each return aborted. From 300 ms behind, it now
waits for the messages of a return as it does for [those of its own handoffs](kb7-sigterm-on-starved-nodes.md): `starved_source_takes_its_connections_back_from_a_target_without_replies`.

With 30 busy loops on a real source's core, all 16 timed out on the target in 4 of 5 runs before, and none in 5 runs after. That overload also left 2 to 378 of the source's other clients without
their last replies before, and 7 to 542 after. One run after also had 13 resets, beside other work on its cores. In 48 simulated runs, 232 connections were lost before and 79 after.

**Attempt, which was not kept.** Repeating the recall every 120 ms instead of 10 ms gained too little to tell from the variation between seeds.

**The rest.** A simulated source with a sixth of the CPU time that it needs still left up to 11 there. Since a handoff's timeouts follow its round trip, and a recall is repeated only after its report, none
of 36 runs with 4 to 10% of a core loses one: `starved_source_takes_connections_back_from_a_target_without_replies`. That was not repeated with real processes.

**Cost.** The drain of a source that stays behind waits if its first clients are all silent. While connections return, it gives them up to three quarters of its time.
