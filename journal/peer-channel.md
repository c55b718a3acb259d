# One channel between workers

## The problem

Handoff messages, OFFER fragments, copies, forwarded packets, lookups, directory messages and application messages each had a timer with constants of its own, from
2 to 250 ms. Only the drain measured a round trip, and forgot it at each round. It still gave a target at most 100 ms to answer, and the target gave it 150 ms. In the first fleet
runs 36 drains timed out with `target_unresponsive`, and later ones aborted up to 3,600 attempts on paths of 60 to 100 ms. Replication would have added one more loop.

## The design

A worker's `PeerChannel` has the keys, one round-trip estimate and one window for each node. The protocols own their `RetryTimer`s and streams, and the channel supplies their times.

| Option | Verdict |
|---|---|
| One transport under all protocols, with its own header, acknowledgements and priority queues | Not built. Release 0.1.1 would need all old loops in `compat`. READY, COMMIT and the directory's messages are answered by their protocols anyway, so its acknowledgements would be extra messages |
| **Shared state machines, and the wire format of 0.1.1** | Chosen. The chunks of a copy already were an ordered stream, so that format became the stream's. `compat` is one set of node IDs |

A timer starts at the retry timeout and grows by half, up to a quarter of the message's age within 20 to 250 ms. So the end of an outage is noticed within a quarter of its duration. What a timeout sends is
charged to the recovery budget. A message that an acknowledgement shows as lost is not: it replaces a new one within the window.

## Timeouts of a handoff

A freeze takes 1.5 round trips, so the stall budget of 210 ms allows 140 ms. Beyond that, moving harms clients unless they already wait as long. The budget therefore grows by twice the
smaller of the path's retry timeout and the clients' delay, which is the round trip of the routers' echoes, the packing delay or the input delay. For a recall, and before a close, only the path counts.
The target takes its timeouts from the retry timeout that REQUEST already carried.

15,000 connections of one worker move to 6 targets, in virtual time (`slow_site.rs`, before the pace was changed):

| One-way delay, ms | Loss | Clients' delay, ms | Drain, s | Aborted | Longest freeze, ms |
|---|---|---|---|---|---|
| 65 | 0.5% | 0 | 3.0 | 0 | 195 |
| 0 to 80 | 0.5% | 0 | 3.1 | 48 | 224 |
| 0 to 150 | 2% | 150 | 6.1 | 64 | 435 |
| 20 to 300 | 2% | 320 | 10.4 | 224 | 871 |
| 250 | 2% | 500 | 12.4 | 224 | 1,000 |
| 400 | 0 | 0 | refused after 5 s | 0 | none |

## What failed

- **Scaling the window of small snapshots with the smoothed round trip.** A drain cannot tell the queue of others from its own. On a link of 20 Mbit/s, a floor of 34 Mbit/s gave 3,212 aborts and freezes of 306 ms,
  and one of 18 Mbit/s gave 172 ms. The drain's first round trip, which no snapshot has delayed, now counts for half, and later queueing only secures 10 Mbit/s: 134 ms.
- **Taking the answer to a retransmitted message as a sample, capped at twice the timeout.** Each loss then yields a sample above the timeout, and with a third of the exchanges lost the estimate diverges.
  Such an answer now only extends the timeout until the next sample, which is Karn's rule.
- **Waiting for the timer after "not here".** With an adaptive timer, a location was stale again before it was used. A different location is now tried at once.

## Application messages

A sender had one message in flight for each recipient. An ordered stream between the two workers would have needed the old protocol too, for 0.1.1. Instead an attempt names its predecessor, and is handled only
if that was. 500 small messages take 9 round trips instead of 500. When a node dies, up to a window of messages is now `Unknown`, where only the first was.

The queue keeps its cache of locations. The locator's redirects expire after 30 s, and without the cache a steady sender would then ask every node again.

## Costs that grew with the site

A lookup asked every node 5 ms after its first query, whatever the round trip. It now waits for the site's retry timeout. With over 32 nodes, all broadcasts for packets share the site's limit of 4,000 messages a second,
and the registry's repetitions find the owner. Registrations that are due together share their messages, where 256 keys made about 190 messages at 400 nodes.

The first message to a connection still asks every node: a connection that has never moved is registered nowhere, and its key names no node.

With groups, each node linked to every other: 79,800 links at 400 nodes. It now links to 16 neighbors on each side, so that small sites keep their keys through a partition, and a join has a third node to go through.
A worker that lacks another link reports its status at once, and the controller dials. 60 simulated nodes that start together end with 38 keys each. Without a wait of 300 ms they had 48, because each member table of
the start had other neighbors. Joins that spread over all nodes still make a full mesh in the end.

## What remains

**A drain that saturates its own site.** Five simulated nodes with 24 routers had 30% of spare packet rate behind queues of 500 ms, and one with 930 connections got SIGTERM. With the limit in a policer or in the routers, all moved.
With it in each member's interface, 192 were still closed at the timeout of 12 s, and with it in the workers' CPU time 62. The drain's first second overflows the queues, the clients' probes keep them full for 5 s, and
the source then has no target for a while. No timeout aborted a handoff in the second case. A slower start is the next thing to try.

**The code did not shrink.** With the changes that replication and the pace made in them, the files of these protocols went from 6,549 to 7,439 lines, and from 56 to 49 constants of type `Duration`. Most of those pace copies and
lookups, or limit lifetimes. The streams, pipelined messages and estimates are new code.
