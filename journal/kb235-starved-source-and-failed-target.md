# KB235: a starved source sends every connection to a target whose replies are dropped (fixed)

**Found by** a model reviewing the fix of [KB7](kb7-sigterm-on-starved-nodes.md), which caused it.

**Symptom.** With real processes, `drain` moved every connection without a confirmation, and 8 to 74% timed out, against 0 to 6% before that fix.

**Causes.** A source that was 1 s behind lifted a target's window unless a client had failed there, which it could not see in its backlog. It also took a returned client for silent
while the answer waited in that backlog, and then moved it again without a confirmation.

**Fix.** It lifts the window only for a confirmed target, or in the last 5 s before it would close the connections. While it is 300 ms behind, it waits for a returned client's answer.

**Test.** `starved_source_sends_only_its_first_16_connections_to_a_target_without_replies`. Without the fix, all 50 move.

**Limit.** A simulated source with a sixth of the CPU time that it needs takes none back from such a target, and 9 to 16 of its 50 connections time out there.

**Cost.** The drain of a source that stays behind waits if its first clients are all silent.
