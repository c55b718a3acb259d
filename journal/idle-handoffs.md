# Moving idle connections without a packet

## The problem

250,000 mostly idle connections drained in 6.3 s, at 90 to 100 µs of CPU time each, of which 24 µs save and restore the connection. An idle client got two packets and sent one, for its new IDs and its
confirmation ([id-rotation-cost.md](id-rotation-cost.md)). Those, their wake-ups and the source's queries were about half of the cost, and none of them is needless.

## The decision

A worker that drains at least 20,000 connections marks the idle ones in COMMIT, once 256 clients have confirmed the target. The target activates them and sends nothing. Their next packet in either
direction starts the rotation and the target's own check. One in 32 is not marked, so a target that fails later is still noticed, and the marked ones then come back too.

This mostly moves work out of the drain, and does not remove it. The new IDs share a packet with the answer to a keep-alive, which saves one of three packets. But that keep-alive carries an old ID, so it goes through the key's
registry worker, and the owner repeats its registration until then. A change of the serving nodes repeats all of them, and can delay such a packet by 150 ms. A drain of 15,000 gains too little for that.

| Option | Verdict |
|---|---|
| Keep the snapshot, and restore it at the next packet or timer | Not built. It would also save the page faults and the key schedule. But a target must refuse what it cannot restore before COMMIT, and `activate`, messages, replication and survivor reports all need the connection |
| Let the target decide, with no change of COMMIT | The source's query is itself the request for a confirmation, so the source must know |

The registrations of deferred connections first cost 13 µs each, in a binary heap and in cache misses. They are now kept in one vector for each due time, and a flag in the table entry saves the visit to the connection.

## Results

250,000 connections and 500 players moved between two nodes of 4 workers in `direct` mode, on a quiet machine with 32 EPYC vCPUs. The same commit ran alternately with the deferral off and on.
The host took at most 0.13 cores, the generator was at most 1.9 ms late, and no run lost a connection or a datagram.

| | Off | On | Target |
|---|---|---|---|
| Drain, s | 7.6, 4.4, 4.8 | 2.7, 3.5, 3.0 | 1.5 |
| CPU time of the source for each connection, µs | 54, 38, 43 | 28, 33, 30 | |
| CPU time of the target, µs | 86, 52, 57 | 26, 35, 31 | 40 for both |
| Players' largest delay, ms | 82, 10, 10 | 10, 12, 11 | |

91% of the arrivals were deferred. The CPU time ends 0.5 s after the drain, so it leaves out their rotations. A million connections were not run.

## What stands in the way

Both sides' workers are 67 to 86% busy, so the rest is CPU time. Profiles on a busy machine, which inflates them, show no single cause:

| Side | Cost | µs |
|---|---|---|
| Target | Page faults for 5.5 kB. Huge pages [lengthen freezes](drain-stall.md), and a thread that touches pages first would only move the time | 6 to 13 |
| Target | Decoding, restoring and the key schedule | about 13 |
| Source | The allocator, whose free lists have left the cache: a snapshot is a tree of 16 allocations | 6 to 7 |
| Source | Cache misses in the connection, its table entries and the move queue, despite a prefetch for each batch | about 12 |

Snapshots that stay encoded until their next packet would remove the target's two rows. The source would also need an encoder that writes straight from the connection.
