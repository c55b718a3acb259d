# KB236: a few uploads make a site refuse new clients (fixed)

**Found by** a model reviewing the fix of [KB18](kb18-handshakes-after-crash-at-peak.md), which made it worse.

**Symptom.** Eight uploads saturated each starved node, which then refused new clients in 4 of 4 runs. `201427c` served them in 4 of 7, and let them time out in the others.

**Causes.** A worker that was 50 ms behind started no handshake, and uploads keep it behind for as long as they last. They also counted as an overload, which ruled out the start after 1 s.
KB18's first fix then refused every handshake after 2 s of overload.

**Fix.** The refusal is undone. The meter now measures the CPU time of uploads: clients that send almost only full datagrams. While that is over 15% of the load, handshakes keep their
twentieth of the worker's time, however far it is behind. Placement and recalls still count uploads in full.

**Failed attempt.** Refusing only after 2 s in which the worker could start no handshake.

**A second mistake, found by reading.** A receive batch that yields after 20 ms, from [KB7](kb7-sigterm-on-starved-nodes.md)'s fix, counted as a backlog even if it had emptied its socket.
Only a full batch counts now: `batches_that_yield_but_empty_their_socket_accumulate_no_delay`. No real run showed a gain from that.

**Result.** Runs in which all 40 new clients were served, alternating between two release builds:

| Busy loops on the nodes' core | `201427c` | `2de3c6b`, without the refusal | This fix |
|---|---|---|---|
| 6 | 2 of 8 | 3 of 8 | |
| 6, in a later series | | 5 of 6 | 6 of 6 |
| 16 | | 0 of 5 | 5 of 5 |

So the batch that yields left no regression that these runs can show. With 16 busy loops, the new clients' replies still took up to 3.2 s.

**Tests.** `handshakes_complete_while_uploads_keep_every_worker_behind` and `only_long_runs_of_full_datagrams_are_an_upload`.

**Cost.** One comparison for each datagram, which is not measured. Clients that send only full datagrams at a fixed rate count as uploads too, so a worker that they overload admits further clients.
