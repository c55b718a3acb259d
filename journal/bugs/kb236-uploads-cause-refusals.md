# KB236: a few uploads make a site refuse new clients (fixed, with a limit)

**Found by** a model reviewing the fix of [KB18](kb18-handshakes-after-crash-at-peak.md), which made it worse.

**Symptom.** Eight uploads saturated each starved node, which then refused new clients in 4 of 4 runs. `201427c` served them in 4 of 7, and let them time out in the others.

**Causes.** A worker that was 50 ms behind started no handshake, and uploads keep it behind for as long as they last. They also counted as an overload, which ruled out the start after 1 s.
KB18's first fix then refused every handshake after 2 s of overload.

**Fix.** The refusal is undone. The meter now measures the CPU time of uploads: clients that send almost only full datagrams. While that is over half of the load, handshakes that
[can go to no other node](kb284-uploads-keep-new-clients.md) get a twentieth of the worker's time, however far it is behind. Placement and recalls still count uploads in full.

**Failed attempts.** Refusing only after 2 s in which the worker could start no handshake. Counting every client with full datagrams: 800 overloaded clients with requests of 4 kB looked like
uploads, and the largest delay rose from 11 to 12 s to 13 to 14 s. An upload must now take 0.5% of the load, and it was 11 to 13 s.

**A second mistake, found by reading.** A receive batch that yields after 20 ms, from [KB7](kb7-sigterm-on-starved-nodes.md)'s fix, counted as a backlog even if it had emptied its socket.
Only a full batch counts now: `batches_that_yield_but_empty_their_socket_accumulate_no_delay`. No real run showed a gain from that.

**Result.** Runs in which all 40 new clients were served, with release builds. Those of the first row alternated:

| Busy loops on the nodes' core | `201427c` | `2de3c6b`, without the refusal | This fix |
|---|---|---|---|
| 6 | 2 of 8 | 3 of 8 | |
| 6, in a later series | | 5 of 6 | 3 of 3 |
| 16 | | 0 of 5 | 3 of 4 |

So the batch that yields left no regression that these runs can show.

**Limit.** With 16 busy loops, packets wait for seconds in each worker's socket. A handshake that passes through two such workers can still time out, as 15 did in one run.
So can those of a worker with over about 200 uploads, or whose other load is over half. That remains [KB18](kb18-handshakes-after-crash-at-peak.md).

**Tests.** `handshakes_complete_while_uploads_keep_every_worker_behind`, `only_long_runs_of_full_datagrams_are_an_upload` and
`full_datagrams_count_as_uploads_only_if_few_clients_send_them`.

**Cost.** One comparison for each datagram, which is not measured. A worker that uploads saturate, and that has no other node, admits clients until they are half of its load. With 3,000 arrivals,
its earlier clients waited up to 2.9 s in one run, against 1.8 s in two runs of a build that admitted none.
