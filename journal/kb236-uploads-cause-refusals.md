# KB236: a few uploads make a site refuse new clients (refusal undone, timeouts open)

**Found by** a model reviewing the fix of [KB18](kb18-handshakes-after-crash-at-peak.md), which made it worse.

**Symptom.** Eight uploads saturated each starved node, which then refused new clients in 4 of 4 runs. `201427c` served them in 4 of 7, and let them time out in the others.

**Cause.** Uploads count in full as load, unlike downloads. KB18's fix refused every handshake after 2 s of overload, also those that the worker would have started once it had caught up for a moment.

**Failed attempts.** Refusing only after 2 s in which the worker could start no handshake. Correcting the input delay, as below, with the refusal still in place: 4 of 4 runs were refused.

**Fix.** The refusal is undone, with its tests `handshakes_after_a_crash_at_peak_are_completed_or_refused`, which is a known issue's test again, and `overload_is_sustained_only_while_no_handshake_can_start`.

**A second mistake, found by reading.** A receive batch that yields after 20 ms, from [KB7](kb7-sigterm-on-starved-nodes.md)'s fix, counted as a backlog even if it had emptied its socket. The input delay then grew
without a limit while every batch yielded. Only a full batch counts now, as on `201427c`: `batches_that_yield_but_empty_their_socket_accumulate_no_delay`. No real run showed a gain from that.
A source that shared its core with 80 busy loops still moved all of its 238 connections on SIGTERM (one run).

**Result.** No client is refused, but **parity with `201427c` is not shown**. In alternating runs, a release build with the refusal switched off served all 40 clients in 1 of 6 runs, and `201427c` in 3 of 6.
With 10 busy loops in place of 6, they did in 0 of 3 and 1 of 3. The other runs had timeouts. These are too few runs, on shared cores, to show or rule out a remaining regression. The batch that yields is the next suspect.

**Still open.** An overloaded worker that stays 50 ms behind starts no handshake, so these clients can time out. That is KB18, and its `known_issue_` tests show it with requests as the load, not uploads.

**Cost.** Clients of a site that stays overloaded wait for their timeout again, instead of getting CONNECTION_REFUSED.
