# KB236: a few uploads make a site refuse new clients (partly fixed)

**Found by** a model reviewing the fix of [KB18](kb18-handshakes-after-crash-at-peak.md), which made it worse.

**Symptom.** Eight uploads saturated each starved node, which then refused new clients. Before that fix, 3 of 4 runs served them within 307 ms.

**Cause.** Any overload of 2 s caused refusals, also on a worker that was often close enough to its client packets to start a handshake.

**Fix.** A worker refuses only after 2 s in which it could have started none.

**Test.** `overload_is_sustained_only_while_no_handshake_can_start`.

**Still open.** Uploads count in full as load, unlike downloads. If they keep every worker over 50 ms behind, new clients are refused, where they timed out before. No test shows that.

**Cost.** Not measured. More handshakes wait, and may time out, while an overload fluctuates.
