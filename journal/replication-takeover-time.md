# Where a takeover's time goes

**Problem.** With 15,000 reference connections, a takeover stalled clients for 714 to 893 ms, against a target of 250 ms ([KB663](bugs/kb663-slow-takeover.md)).
A standby's loss stalled them for 87 to 387 ms, against 40 ms.

Unless a row says otherwise, figures are from `demo --crash` on an otherwise idle machine with 32 vCPUs of an AMD EPYC without AVX-512. Its host took at most 0.2 cores.
Each figure is one run.

## The phases

Six workers with 2,500 connections each were killed. Each successor also had 7,500 lobby connections. A temporary log
line gave one successor's state every 25 ms. Times are from the owner's last item.

| phase | ends at, ms | what the successor does | the limit, ms |
|---|---|---|---|
| Detection | 60 | waits | 60, by design |
| The witness's probes and vote | 80.3 to 82.8, for the six workers | waits | 80, by design |
| Fence, redirect and replay | about 81 | one round trip to the router | |
| Promotion of the connections with packets | half at 135, the last at about 200 | computes: 50 µs for each, with its packets and its reply | 107: 2,000 at 7 µs for a restore, and 13 ms for their packets |
| The backlog of the promoted connections | about 340; its delay peaks at 58 ms | computes | |
| Promotion of idle connections | 295 to 325, for four of the six | a few in each iteration | nobody waits |
| Probation, and the copy to a new standby | 1,030 to 1,110 | computes, when it has time | 580 and the copy |

The median stall was 95 ms, and the largest 179 to 215 ms, which is about twice the limit. The last clients were last because their packets were behind the others' in
one worker's queue. That worker was busy throughout, and no client waited for a probe timeout.

## What each change gains

| change | measured by | without | with |
|---|---|---|---|
| Routers replay the owner's last packets | a switch, on unpinned threads | median 149 ms, largest 351 | median 94 and 114 ms, largest 255 and 312 |
| A connection is promoted with all of its packets, and answered at once | not measured alone | | |
| The backlog goes before younger packets, is no overload, and starts no move between workers. No second encoding | consecutive commits | largest 247 ms | 179 and 215 ms |
| The benchmark's source has six workers, not four | a switch, before the previous row | largest 328 ms; in three runs of an earlier build, the source refused clients before the kill | 247 ms |
| Deltas start again without a base | a switch, twice | 17.7 and 16.6 µs a message | 15.9 and 15.2 µs |
| An entry's connections are prefetched together | the profile of `write_unit`, `write_delta` and the prefetch | 0.78 µs a message | 0.50 µs |

**The benchmark's layout changed.** It had 7 router workers, 4 for the source and 15 generator threads, which suits a drain. With replication it has 6, 6 and 14, and the peers keep 2 each.
Six replicated workers report a load of 53%, so four have 80% before the handshakes of the set-up, and a successor then gets about a whole core's work. Replication needs that room on a real site too.

**Replay.** Each router worker appends every client packet to a buffer, if a node announces replication. The fence says how long the owner has been silent, and the router sends the
packets of that time again. Packet numbers make duplicates harmless, except for DATAGRAM frames: the first run delivered them twice on 475 of 7,500 connections, so replay needs
the fix of KB581. Without replay, the clients that send every millisecond were the first to recover (110 ms, against 250 ms with the first version of it), because the
fair queue took their backlog for an overload, and served them last.

**Order.** The first version promoted 32 connections between two slices of the fair queue, so promotions got under half of the CPU time while the oldest packets waited.
Strict order of arrival then made the successor's own clients wait as long as the inherited ones. Now the inherited packets must be 75 ms older to go first.

## The final build

`5dda00a2` has the margin of 75 ms, and ran every row that is not marked otherwise. The host's count is the time for which the vCPUs waited for its CPUs. The guest saw no steal.

| run | stall p50; largest, ms | protected again, s | the host's count, for each run |
|---|---|---|---|
| `demo --crash`, before the margin | 95; 179, and 95; 215 | 1.03, 1.11 | 1.4 and 0.8 s |
| The same, with peers of 3 workers | 92; 184 | 0.82 | 0.6 s |
| Rooms, before the margin | 46; 180 | 0.83 | 0.8 s |
| `bench --parts failover` | 80; 196 | 0.88 | 0.3 s |
| **`demo --crash`, three runs** | refused before the kill; 109; **378**, and 142; **329** | 1.8, 2.1 | 5.6 s |
| **Rooms, two runs** | 339 handshakes timed out before the kill; 74, and 222 at p99.9, with 3 handshakes refused | 0.95 | 3.7 s |
| `kill-standby`, before the margin | 4; 53, and 52 at p99.9 | 1.22 | 0.3 s |
| `kill-standby`, three runs | 3; 77 to 98, and 29 to 31 at p99.9 | 1.01, 1.25, 1.27 | 0.6 s |

The five failed runs were consecutive, and had several times the usual count, so a busy host is the likely cause. That is not proven, and they were not repeated (KB711).
A successor has little to spare: the peers report a load of 53 to 73% afterwards, and their workers are saturated while they copy.
The largest stalls of `kill-standby` are those of at most 5 clients, which had probably reconnected to the killed node. No sentinel waited over 31 ms.

Protection returns late because 580 ms pass before a copy may start, and a worker that is behind copies at a quarter of the rate. Without that, the copy delays clients.

## The cost in a steady state

Two nodes of three workers served 15,000 reference connections under `perf`. Each row is one run, and the generator's lag was about 1 ms at p99.9.

| | CPU of both nodes, µs a message | delay p50, ms | p99.9, ms |
|---|---|---|---|
| Off | 12.9, 13.3 | 1.06, 1.06 | 2.0, 2.3 |
| On, before the prefetch | 16.0 | 1.78 | 3.6 |
| The same with an entry every 0.25 ms; every 0.1 ms | 17.2; 18.1 | 1.64; 1.56 | 182; 3.9 |
| The same, and a peer's message ends a worker's sleep; with 0.25 ms | 17.6; 18.0 | 1.73; 1.51 | 4.4; 4.2 |
| On | 15.2 | 1.64 | 4.7 |
| `5dda00a2`, off | 12.9, 12.1 | 1.06, 1.02 | 3.9, 6.0 |
| `5dda00a2`, on | 15.8, 15.9 | 1.82, 1.67 | 6.7, 3.8 |

Shorter intervals and earlier wake-ups buy 0.1 to 0.3 ms for 1.2 to 2 µs, so neither was kept. The 182 ms were not investigated. Three pairs of runs differ by 1.9, 3.0 and 3.9 µs, against a target of 2.5. In the first, 0.55 are
encryption and authentication, 0.35 copies, 0.6 the deltas and 0.26 the standby's store. The kernel's time falls by 0.5 µs, because busier workers have larger batches.
So the difference is larger on workers with less load. With only stream messages, `experiments/replication-cost/run` shows 4.5 µs and 0.56 ms in one run.

## Not built

- **Several standbys for one worker,** or promotion by the standby's other workers. It would divide the promotion's 120 ms, but only where a node has more workers than it
  inherits, and a router can fence only a whole worker.
- **Restoring during the detection.** It would hide about a third of the promotion, and waste that work in each pause of an owner.
- **Shorter timeouts.** They would turn the first pause of 60 to 80 ms into a takeover.

## `demo --crash` on a quiet host

A busy host does not explain KB711. On `1d008585`, with at most 0.03 cores stolen and a generator lag of at most 14 ms, one of four runs passed, with a stall of 262 ms. One stalled the peers' clients for 370 ms.
Two had 2 and 4 handshakes refused with "server is not accepting connections", one of them before the kill. It was no regression either: the demo had only four source workers ([KB711](bugs/kb711-crash-demo-had-the-cores-of-a-drain.md)).

## With the intended layout

These are `4c6ebf5e` with a temporary log line for each load sample, before and after that fix. The host took at most 0.4 cores, except for 0.9 in one `kill-standby` run, and the generator was at most 17 ms late.
The run with 204 ms and 0.88 s had scaled itself down to about 13,700 connections.

| run | largest stall, ms | protected again, s |
|---|---|---|
| `demo --crash`, four source workers | **338, 413**; two runs were refused before the kill | **2.0, 2.1** |
| The same with rooms | All four runs had failed handshakes, three before the kill | **1.13** |
| `demo --crash` | 204, 204, 209, 228 | 0.88, 0.92, **1.14, 1.31** |
| The same with rooms | 187, 235, 241, **265** | 0.78, 0.89, 0.91, 0.91 |
| `kill-standby`, clients that kept their node | 33, 39, 39, **41, 42, 44, 45, 104** | **1.11 to 1.54** |

On 16 contended cores of another machine, `75190649` scaled itself down to 2,300 to 4,300 connections, and passed two of three runs. The other stalled **328 ms**, while its generator was 88 ms late.

**A standby's loss.** The earlier 77 to 98 ms were takeovers: the killed node had up to three of the source's clients, which had reconnected. The benchmark now reports the others separately. In the six runs that logged it,
each owner had the vote 26 ms after the standby's last answer. The rest is one source worker that was also the successor of 7,400 lobby connections. It was saturated for 0.5 to 1 s, and up to 38 ms behind. The 104 ms did not recur.

**What stands in the way of 1 s** is that worker's CPU time, or that of a successor which has lost its own standby too, and copies 10,000 connections at a quarter of the rate. Also, four of the source's six workers change
their standby when the dead node leaves the member table, and so copy everything again while the peers are busiest. Keeping a healthy standby for some seconds was not tried.
