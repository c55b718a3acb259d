# Moving idle connections

## The problem

250,000 mostly idle connections drained in 6.3 s, at 90 to 100 µs of CPU time each, of which 24 µs save and restore the connection. The targets are 1.5 s, 6 s for a million,
12 µs for an idle connection and 40 µs for any other.

## First step: no packet to an idle client

An idle client got two packets and sent one, for its new IDs and its confirmation ([id-rotation-cost.md](id-rotation-cost.md)). Those, their wake-ups and the source's queries were half of the cost.

A worker with a large drain marks the idle connections in COMMIT, once 256 clients have confirmed the target. The target sends them nothing. Their next packet in either
direction starts the rotation and the target's own check. 625 of each worker are not marked, so a target that fails later is still noticed, and the marked ones then come back too.
The target cannot decide this alone, because the source's query is itself the request for a confirmation.

Alternating runs took 7.6, 4.4 and 4.8 s without the deferral, and 2.7, 3.5 and 3.0 s with it. It mostly moves work out of the drain. The next keep-alive carries an old ID, so it goes through the key's
registry worker, and the owner repeats its registration until then.

## Second step: compact connections

The target still spent 6 to 13 µs on page faults for 5.5 kB, and 13 on the restore and the keys. A `LazyConnection` now holds either a transport or its encoded snapshot.

| Question | Answer |
|---|---|
| What restores it | Any dereference. So replication, closes, key rotation and new code are right without knowing of it. A summary answers the queries of scans |
| Whether the target can restore it | It runs the whole restore but the key schedule before READY, drops the result, and keeps the settings that it used. The later restore is the same function of the same input |
| The application | Its state is never encoded. `restore` and `activate` run as before |
| Timers | Only a connection whose one transport timer is the idle timer qualifies. The snapshot carries its age |
| What a snapshot omits | On its own worker, a compact connection keeps the minimum RTT, the MTU search, the BBR model and the confirmation state. A test compares the packets with and without compaction |
| 0.1.1 | It lacks the feature bit, so the source restores and encodes again |

Skipping the check between equal builds would save at most the 5 µs that it takes on a busy machine. It was not built, because a rollout moves connections between different builds.

## Results

The load was the idle connections and 500 players, moving between two nodes of 4 workers in `direct` mode, on a quiet machine with 32 EPYC vCPUs. Clients sent a keep-alive after 20 s, or 45 s for the million.
The builds ran alternately. The host took at most 0.02 cores, and the generator was at most 3.5 ms late. No run lost a connection or a datagram.
[`experiments/idle-switches.patch`](../experiments/idle-switches.patch) has the switches. Each row adds to the one above, and the second also has that day's other changes of the pace.

| 250,000 connections | Safe to stop, s | Source, µs each | Target, µs each | Largest freeze, ms | Source's CPU before the drain, % | Source, target, MB |
|---|---|---|---|---|---|---|
| Before (`41163d71`) | 3.2, 3.5, 2.6 | 29, 35, 26 | 33, 34, 26 | 49, 13, 5.1 | 21, 25, 21 | 1,440, 1,420 |
| Tables that grow in parts, and fewer samples | 2.8, 2.7, 2.9 | 28, 29, 31 | 29, 28, 29 | 2.9, 3.0, 2.8 | 21, 21, 22 | 1,450, 1,420 |
| Compact at the target | 2.2, 2.3, 2.7 | 25, 24, 30 | 19, 22, 24 | 4.0, 5.3, 2.9 | 20, 20, 21 | 1,450, 490 |
| Compact at the source after 4 s | 2.4, 2.7, 2.5 | 20, 25, 22 | 23, 23, 22 | 5.2, 4.0, 1.8 | **39, 42, 39** | 730, 450 |
| Batches of 32, and 4 times as many in doubt | 1.8, 2.0, 1.6 | 14, 18, 12 | 17, 18, 14 | 5.3, 3.6, 2.7 | 39, 39, 35 | 720, 440 |

| With the last row's settings | Safe to stop, s | Source, µs each | Target, µs each | Largest freeze, ms | Players' largest delay, ms |
|---|---|---|---|---|---|
| 1,000,000, in 1.8 GB | 13.4, 8.1, 5.0 | 25, 19, 12 | 27, 17, 11 | 17, 8.4, 4.4 | 291, 24, 17 |
| 60,000, so none is deferred | 1.2, 1.2, 1.0 | 33, 35, 31 | 56, 55, 48 | 7.2, 5.4, 6.8 | 10, 7, 7 |
| The same before | 1.1, 1.1, 1.1 | 35, 32, 31 | 52, 49, 51 | 4.6, 5.2, 5.2 | 7, 6, 9 |

The CPU time ends 0.5 s after the drain, so it leaves out the deferred restores and rotations. In the slowest drain of a million, the target was 85% busy and returned 2,544 connections. The cause of the spread was not found.

## The decision

**Compaction at the source after 4 s was rejected.** We expected it to add 10 µs to a keep-alive. It adds about 25 µs, because its code and the allocator's free lists are cold, and that nearly doubled the source's load.
At equal batch sizes it made no drain faster. It saves 4 kB, which at 4 GB for each core is worth 25 µs in 25 s. So a connection is now compacted only after 25 s of silence.

**Small drains defer nothing.** With the threshold at 10,000 connections for each worker, and compaction after 4 s, the 400-node rollout took 76 s instead of 61.5 s. It had 14 times the forwarded packets and lookups,
and the nodes' user time between drains rose from 11% to 20%, or about 45 µs for each keep-alive. Nodes that reached 20,000 to 30,000 got slower too, so the threshold is 40,000.

The quiet machine has not run the final combination, which is the last row with compaction after 25 s.

## What stands in the way

| Target | Reached | The rest |
|---|---|---|
| 250,000 in 1.5 s | 1.6 to 2.0 s | The workers are 61 to 84% busy. The first 0.3 s list the connections and wait for 256 confirmations |
| A million in 6 s | 5.0 to 13.4 s | The same, and clients' own traffic takes half of the source |
| 12 µs for an idle connection | 26 to 36 µs | No single cause. On a busy machine the source had 6.9 µs of planning, 6.0 of freezing, 5.0 of committing and 2.8 for DONE. The target had 5.4 for the check, 2.4 for the activation, 2.3 of page faults and 1.9 of registrations |
| 40 µs for any other | 79 to 90 µs, unchanged | The exchange of IDs, of which no packet is needless |
| No table's growth in a freeze | Largest freeze of 250,000: 5.3 ms, from 49 | The key index, redirects, owners, reset tokens and the ledger have 64 shards. Timers, quotas and registrations grow in chunks |

## With the threshold at 40,000 and compaction after 25 s

On `1d008585`, on 16 cores of a quiet host beside another benchmark, `many-idle` was safe to stop after 2.8, 2.0 and 1.9 s, at 59, 45 and 41 µs for a handoff.
`million-idle` did not reach its drain in two runs: 924,000 clients had connected when the benchmark's 120 s for that ended. It now waits for as long as clients keep connecting.
