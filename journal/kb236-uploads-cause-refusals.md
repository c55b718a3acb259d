# KB236: a few uploads make a site refuse new clients (open)

**Found by** a model reviewing the fix of [KB18](kb18-handshakes-after-crash-at-peak.md), which made it worse.

**Symptom.** Eight uploads saturated each starved node, which then refused new clients. Before that fix, 3 of 4 runs served them within 307 ms.

**Cause.** Any overload of 2 s caused refusals, also on a worker that was often close enough to its client packets to start a handshake.

**Attempt, which was kept.** A worker refuses only after 2 s in which it could have started none.

**Test.** `overload_is_sustained_only_while_no_handshake_can_start`.

**Still open.** The real case is refused in 4 of 4 runs, while `201427c` served it in 4 of 7 and timed out in the others. No test shows that. Uploads count in full as load, unlike downloads.
By reading, a receive batch that yields after 20 ms also counts as a backlog, so a starved worker may now seem 50 ms behind more often.

**Cost.** Not measured. More handshakes wait, and may time out, while an overload fluctuates.
