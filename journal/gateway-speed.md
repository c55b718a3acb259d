# The gateway's speed

## Problem

The first run with 15,000 connections and 311,000 messages a second had a median delay of over a second, against 1.3 ms
without the gateway, and new sessions timed out behind the backlog.

## Roofline

A message costs the connector one write and one read on a backend socket. `perf` puts 87% of the connector's time in system
calls. On loopback that includes the backend's side of the kernel's network stack and waking its thread. At 13 to 17 µs a
message, the load needs more than the 4 workers that the benchmark first gave it. Entering the kernel is a small part of
that time, so io_uring was not tried. The gap to close was that a connector which fell behind never caught up.

## Change 1: one write for all of a channel's waiting frames

The connector reads up to 1 MiB of a link, and 1,024 UDP packets, before it writes. A backlog then makes each message
cheaper. Three alternating runs of each on a quiet 32-vCPU machine, with `bench --parts gateway`:

| | before | after |
|---|---|---|
| 15,000 connections, 4 workers: median delay | 1,204 and 2,523 ms; one run failed to connect | 91-108 ms |
| one worker, 3,750 connections at 2.5 times the rate: messages a second | 80,000-95,000 | 134,000-137,000 |
| its CPU for a message | 10.4-11.7 µs | 7.3-7.4 µs |
| its median delay | 1,139-2,736 ms | 104-131 ms |
| its p99.9 delay | 2,671-4,784 ms | 5,505-5,538 ms |

The tail got worse: a pass now took thousands of requests, but still only 256 backend events, and one datagram for each.

## Change 2: serve every ready socket in each pass

A pass takes all events, and up to 64 datagrams from a socket. The benchmark's connector also went to 8 workers. In one run
on a busy machine the p99.9 delay at 15,000 connections was 387 ms, where it had been 4,489-5,341 ms, and 129 datagrams were
lost, where it had been 21,074-75,052. The two changes were not measured apart, nor on a quiet machine.

## On an idle machine

Three later runs of `29a5360` on an otherwise idle machine kept P5 at 15,000 connections, with largest stalls of 68, 171
and 173 ms in the drain. [docs/performance.md](../docs/performance.md#gateway) has the current figures.

## Overload, not a regression

On AMD EPYC, drains of `88adf60` had stalled 115 to 164 ms, and three of `8204447` stalled 370 to 618 ms. Six alternating runs then gave
420 to 2,177 ms for `018e1d6` and 247 to 984 ms for `c10d9b6`, while the host took up to 8.5 cores. A source worker was runnable all the time
in each run of `c10d9b6`. At half of the rate, or on a faster machine, the stall is 40 ms or less.

Those overloaded drains lost 2 to 206 and 1 to 10 datagrams, for a reason that we did not find. One guess is that a datagram that the source
returns falls behind later ones, so that the generator does not attribute its injected loss. We could not test it: on an Intel Xeon, twice
the rate, or only 10 cores, stalled up to 193 ms and lost no datagram in 12 drains, with or without injected loss.

## The lost datagrams

Every drop now has a counter. Drains of 3,750 connections on four shared cores, each in its own network namespace, showed three causes.

| cause | evidence | fix |
|---|---|---|
| the generator counts an injected loss as a real one if a later reply has overtaken that datagram | with injected loss, 3 and 8 were "lost" among over 5,000 overtaken replies, while the connector's and the kernel's counters were 0. Without it, 0 were lost among 592 | the source holds datagrams while frozen, and the connector holds newer ones until the source has returned the older |
| the source was killed while the connector still sent to it | by reading; `source_is_not_idle_until_the_connector_has_its_returned_datagrams` covers it | safe to stop waits for a ping's echo after the last move |
| with delays of seconds, UDP receive buffers overflow | 240 to 759 kernel drops, and 1,500 to 23,000 datagrams | none: that is overload |

The barrier gives up after 250 ms, so longer delays still reorder, and drains with delays of 2 s still showed 3 to 16 such losses. Three
drains at the reference rate on an idle EPYC machine lost none, with 49 to 399 overtaken replies. We did not run the barrier against its
absence at that rate.

## Where the time goes

`perf` on EPYC, 3,750 connections, while the node still batched with timed waits:

| | share |
|---|---|
| connector: the backend's side of the loopback stack, with waking its threads | 39% |
| connector: its own side of the sends | 32% |
| connector: reads and epoll | 15% |
| connector: user space | 11% |
| node: user space, where a reply visits its connection a second time, with cold caches | 68% |
| node: system calls on links | 12% |

The roofline is one write and one read on a backend socket for each message. That is about 70% of the connector's time, or 11 to 13 µs
here, so the connector alone costs three times the 3.8 µs that the application took in the node with timed waits. Only fewer
system calls on the backend's sockets could change that, and an unmodified backend needs each message written.

## Change 3: space out a busy worker's writes

Above 20,000 events a second, a node's worker writes to its links at most every 400 µs. CPU for a message in µs, node + connector:

| | 15,000 connections, idle EPYC, median of 3 | its median delay, ms | 3,750 connections, shared machine, two runs without a backlog |
|---|---|---|---|
| the application in the node | 11.2 | 0.9 | 5.4 to 7.1 |
| no pacing | 12.6 + 18.7 | 14 to 20 | 11.3 + 20.1, 10.4 + 18.9 |
| **400 µs** | 12.1 + 18.6 | 9 to 16 | 10.0 + 17.6, 8.3 + 14.7, with 0.3 to 0.6 ms more delay |
| 1 ms | 11.6 + 18.3 | 12 to 18 | 7.9 + 12.8, 8.4 + 14.7, with about 1 ms more |

At the reference rate the backlog already makes batches, and the gain is 2%. Below it the gain is 12 to 22%. The first column's ratio is 2.7, but
only because the application in the node costs 11.2 µs in that run; the gateway itself is no cheaper than before. At 3,750 connections it is about 4.

These gained nothing that the shared machine's noise of about 20% could show, and are in `experiments/gateway-speed.patch`:

| attempt | node + connector, µs, beside 9.0 + 15.0 and 10.0 + 17.6 |
|---|---|
| the connector also sleeps 400 µs between passes | 8.6 + 15.9, 8.0 + 13.7 |
| prefetch the connections of a link's frames | 7.8 + 13.0, 7.8 + 14.6. The connector, which it does not touch, fell as much |
| read a quiet UDP socket once, without the call that finds it empty | 9.6 + 16.5, 9.2 + 15.9 |
| Reno in place of BBR on the backend's sockets | 10.6 + 18.3, 9.3 + 16.5 |

The drain at the reference rate then stalled 308, 358 and 371 ms on EPYC, with 66 to 207 ms without a drain.

## The bottleneck is the machine

The scheduler's statistics on an otherwise idle 32-vCPU EPYC, in cores, running + waiting for a core:

| | generator | router | nodes | connector | backend | all |
|---|---|---|---|---|---|---|
| threads | 14 | 10 | 6, then 18 | 8 | 16 | |
| before the drain | 7.9 + 4.9 | 4.3 + 2.2 | 4.3 + 1.1 | 5.9 + 1.8 | 4.8 + 4.9 | 27 + 15 |
| after it | 7.5 + 5.6 | 4.1 + 5.5 | 6.8 + 9.2 | 6.1 + 1.7 | 4.8 + 5.0 | 29 + 27 |

The generator itself is 20 to 50 ms late. A profile of the source and the targets during a drain has no handoff function above 2%; the largest
entry on a target is the context switch, at 12%. In the connector, 30% is in waking the next thread. At half of the rate it uses almost as much
CPU time, 34 µs for a message, because it then wakes a thread for nearly each one.

## Change 4: shared ticks and a sliced backlog

Two runs of each, with [`gateway-ticks.patch`](../experiments/gateway-ticks.patch). A row with "+" adds to the one above it.

| variant | mean delay before the drain, ms | largest stall in it, ms | connector, µs | |
|---|---|---|---|---|
| before | 25, 10 | 314, 237 | 19.2, 19.6 | |
| the test backend serves UDP in its 8 TCP threads | 24, 17 | 425, 195 | 17.7, 17.7 | kept |
| + the connector writes 64 channels in a pass, and the node reads a whole link | 19, 13 | 243, 175 | 17.6, 18.5 | kept |
| + the node paces from 5,000 events a second | 16, 16 | 281, 326 | 17.9, 18.4 | no gain alone |
| + both work in ticks of 1 ms | 15, 12 | 350, 236 | 17.1, 16.8 | kept |
| row 3 with 12 connector workers, 6 backend threads and peers of 2 workers | 29, 9 | 349, 222 | 19.7, 21.7 | dropped |
| row 3 with 9 generator threads, 5 router workers, a source of 4 and peers of 2 | 4.5, 2.4 | 305, 206 | 19.3, 20.6 | |
| that with the connector's ticks, and 5 backend threads | 3.5, 3.3 | 191, 118 | 16.9, 17.0 | |
| that without ticks, each backend thread serving one connector worker | 2.6, 2.4 | 165, 106 | 19.0, 19.7 | dropped: no real backend does it |
| + every thread pinned, and those two on one core | 5.3, 6.3 | 104, 101 | 13.9, 13.9 | dropped: those cores saturate |
| fewer threads in `direct` mode | 2.6, 2.3 | 195, 90 | 21.5, 22.2 | |

So the median delay came from having twice as many busy threads as cores. With fewer, each is 85 to 95% busy, and a drain's own work queues
instead. The pinned row shows that a quarter of the connector's time comes from sharing sockets with another core.

## Result of changes 1 to 4

Three alternating runs on the idle machine, with the same generator and backend, and the [documented thread counts](../docs/performance.md#gateway).
The newer build also has the node's and the router's brief sleeps, and a new pace of drains.

| | `5c69738` | `6486f64` |
|---|---|---|
| node and connector, µs for a message | 34.2, 34.9, 35.8 | 29.4, 29.2, 28.0 |
| median delay, ms | 6.9, 2.7, 2.8 | 5.1, 4.8, 4.2 |
| largest stall without a drain, ms | 95, 33, 27 | 29, 21, 16 |
| median and largest stall in a drain, ms | 113 and 237, 87 and 235, 68 and 153 | 96 and 234, 37 and 210, 46 and 172 |
| largest stall in a drain with the default threads, ms | 165 (one run) | 435, 303, 158 |

The CPU time fell by 17%, for about 2 ms of median delay. The application in the node got cheaper too, so the ratio is 3.3 to 3.4. **The largest stall
in a drain did not improve.** No run has had the clients or the backend on another machine, which would show whether saturation is its only cause.

## A timeline of the drain

The following runs are on 32 vCPUs of a newer EPYC, with the default threads. A sampler read each thread's `schedstat` and each UDP socket's queue every
20 ms. Cells are cores, running + waiting for a core, in one drain of `f22cd66`:

| | generator and backend | router | nodes | connector | mean and largest delay, ms |
|---|---|---|---|---|---|
| before the drain | 10.7 + 3.0 | 2.6 + 0.2 | 2.9 + 0.5 | 4.5 + 0.6 | 4, 11 |
| while connections move, for 0.4 s | 9.7 + 9.9 | 4.1 + 4.9 | 9.7 + 10.9 | 4.3 + 3.8 | 35, 207 |
| a second later | 10.4 + 7.4 | 4.1 + 2.5 | 6.3 + 4.8 | 4.8 + 2.8 | 13, 81 |

- **The state after the drain was already too expensive.** The nodes took twice the source's CPU time for the same traffic. Their 18 workers each woke
  several times in a tick. Placement had also given each of them keys of every connector worker, so each wrote to 8 links: `sendto` went from 0.2 to 1.1 cores.
- **Messages queue at the connector.** Its system calls do not get cheaper under a backlog, and a worker needs 60 to 70% of a core. Once about 25 cores are
  busy, Linux leaves pairs of threads on one core while 7 are idle. Such pairs ran 50% and waited 50% for up to 400 ms.
- A move itself has a flat profile. At half of the rate, where half a core suffices, the same drain stalled 30 ms against 13 before it.

## Change 5: fewer wake-ups and writes, and a slower pace

One drain for each row, with 0.4 stolen cores or less. Equal runs differ by a factor of two in the stall.

| variant | nodes before and after the drain, cores | mean delay before it, ms | largest stall, ms | |
|---|---|---|---|---|
| `f22cd66` | 2.9, 6.3 | 4.3 | 207 | |
| a node's worker sleeps until its tick, and watches only handoffs | 2.4, 4.8 | 4.9 | 92 | kept |
| + the connector's tick is 500 µs | 2.4, 4.6 | 3.9 | 53 | kept |
| + keys prefer their home worker | 2.3, 3.6 | 4.0 | 43 | kept |
| + a handoff's wake-up reads no client packets | 2.2, 4.0 | 3.9 | 91 | kept; no gain shows |
| + the drain takes 0.8 s | | 4.5 | 129 | |
| + it takes 1.4 s | | 3.7 | 48 | kept, at 1.5 s |
| the second row, with 1.2 s, Reno and one read of a UDP socket | 2.2, 4.6 | 4.7 | 17 | |

## Change 6: threads that share a core

[`gateway-scheduling.patch`](../experiments/gateway-scheduling.patch) switches variants every 500 ms within a run, so that all meet the same noise. These are
largest delays after a drain, in seven periods each. The host took 0.8 cores.

| variant | median and maximum of the periods, ms | |
|---|---|---|
| none | 57, 433 | |
| each node worker has its own phase of the tick | 74, 415 | no gain |
| + each connector worker too | 76, 175 | no gain |
| the second row with a connector's tick of 1 ms | 119, 313 | 5% less CPU time in the connector, and 1 ms more delay |
| the second row, and a connector worker with a backlog leaves a core of which it gets under 70% | 72, 97 | kept. Alone, in 20 periods each of another run: 36, 50 against 44, 79 |
| the second row with the connector at niceness -5 | 47, 101 | dropped: in a whole run, the generator's threads then shared cores while 10 were idle, as a backend's would |

Two more lost in whole runs. A sleep of 50 µs after every 1.5 ms of backlog left the pairs in place. Four exclusive cores for each connector worker stalled 323 and
346 ms, beside other load.

## CPU time and delay

The connector takes 15 µs for a message. In its profile, 45% is the backend's side of the loopback stack, of which 21 are in notifying the backend's threads; 19% is its own
side of the sends, 17% reads and epoll, and 13% user space. [`gateway-prefetch.patch`](../experiments/gateway-prefetch.patch) switched these within one run of 1,875 connections on a
busy machine. Each row is the median of 20 periods.

| variant | node + connector, µs | mean delay, ms |
|---|---|---|
| ticks of 1 ms | 12.1 + 13.1 | 6.0 |
| + the node prefetches the connections of a link's frames | 11.7 + 13.1 | 5.9 |
| + and their channels | 11.5 + 13.4 | 5.8 |
| + the connector prefetches its sessions | 11.7 + 13.2 | 6.1 |
| + it reads a UDP socket once for each event | 12.0 + 12.9 | 5.9 |
| + its tick is 500 µs | 12.3 + 13.7 | 5.2 |
| + 250 µs | 12.4 + 14.6 | 5.1 |
| + the node's tick is 500 µs | 13.5 + 14.6 | 4.2 |

The first four changes gain 1% together, and were dropped. Each millisecond of delay that shorter ticks save costs about 7% of CPU time, so the two targets conflict.

## Result of changes 5 and 6

The build with the switches, set as the product is, alternated with `f22cd66` at the full rate. There was time for only two pairs, with 0.3 to 0.7 stolen cores.

| | `f22cd66` | with both changes |
|---|---|---|
| largest stall in a drain, ms | 189, 284 | 96, 65 |
| mean delay in it, ms | 28, 30 | 8.5, 7.4 |
| largest delay in the second before it, ms | 89, 103 | 29, 16 |
| safe to stop, s | 0.77, 0.82 | 1.69, 1.65 |

Three drains of `689acb6` with 0.8 to 1.7 stolen cores stalled 166, 183 and 172 ms, against 38, 21 and 75 without a drain. At half of the rate, the build with the switches stalled 23, 19 and
47 ms, against 12 and 9. **The stall target is still missed, and so is that of CPU time**, at 3.2 to 3.8 times the application in the node. The targets still take 13 µs for a
message after a drain, where the source took 7.5, because each of 18 workers pays for a wake-up in every tick.
