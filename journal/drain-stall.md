# The stall of a drain

The targets are a freeze time of 5 ms at p99.9 and 20 ms at most, and a client stall within 5 and 20 ms of a run without
a drain. The first full-size runs had freezes of 40 ms and stalls of 100 to 390 ms.

## The floor

A batch of 16 connections takes about 0.15 ms to freeze, 0.2 to 0.3 ms to restore and 0.1 ms to activate. The fastest
tenth of batches finish in 0.45 ms on loopback. With three network trips, the floor is 0.5 ms plus 1.5 round trips.

The first guess was that pacing, congestion control or the lookup of old connection IDs amplifies a short freeze. It was
wrong. In the simulator, which has no scheduling noise, a drain of 1,500 reference connections raises the largest delay
from 0.5 to 1.3 ms. That comparison is now the test `protocol_stall.rs`. So the rest is the time for which a thread does
not run.

## Huge page faults: kept

Timing each phase showed that restoring a batch took 0.32 ms at the median, but 10 ms at p99. That was the first touch
of a transparent huge page: a target grows by 10 kB for each connection, and these virtual machines get memory from
their host on demand.

| | huge pages | small pages |
|---|---|---|
| restore of a batch, p99 and p99.9, separate machines (the first run had more load) | 10.4 and 14.5 ms | 1.0 and 2.2 ms |
| largest freeze, two alternating runs on one busy machine | 26 and 50 ms | 9 and 18 ms |
| largest delay before, and then during, those drains | 35 → 90 and 30 → 163 ms | 19 → 28 and 76 → 68 ms |
| CPU for a message | 14.5 µs | 15.7 µs |
| memory for a connection | 11.1 kB | 9.3 kB |

Nodes now disable huge pages. A thread that touches memory ahead of the allocator would keep the 8% of CPU time. It was
not built, because it depends on where one allocator puts its next page, and applications choose their own.

## Safe to stop: kept

One drain had moved everything after 0.7 s, and was safe to stop after 2.5 s. The node announced `drained` only when it
held no packet, and late packets of ended connections start lookups for as long as routers send them. It now announces
`drained` when it has no connection, and only the final report waits for held packets. The usual time is 1.15 s.

A handshake that its client has abandoned still delays the end by 4 s. A bound of 1.3 s would meet the 2 s target, but
would fail clients that lose two packets in a row, so it stays.

## Scheduler settings: no gain

Two nodes passed 15,000 connections back and forth, seven times for each setting, in rotating order, on a busy machine.

| batch | catch-up burst | spread over | other | freeze p50 | freeze p99.9, median (range) |
|---|---|---|---|---|---|
| 16 | 20 ms | 600 ms | the defaults | 1.56 ms | 11.7 (4.7-22.5) ms |
| 16 | 20 ms | 800 ms | | 1.77 ms | 15.4 (5.8-20.1) ms |
| 16 | 3 ms | 800 ms | | 1.60 ms | 15.8 (5.8-19.7) ms |
| 8 | 3 ms | 800 ms | | 1.51 ms | 17.9 (4.8-30.5) ms |
| 32 | 3 ms | 800 ms | | 2.03 ms | 13.0 (5.9-15.4) ms |
| 16 | 3 ms | 800 ms | 200 µs scheduler slices, by `sched_setattr` | 1.61 ms | 8.3 (5.6-15.4) ms |

Every range overlaps the defaults'. Batches of 8 have a median of 0.6 ms when the machine is quiet, but fall behind when
it is not. Short slices look best here, and were worse than the defaults in a series at 7,500 connections (15.3 against
11.1 ms). In that series, discarding credit older than 1 ms gave 12.2 ms. The defaults stay.

p99.9 of 15,000 connections is the worst batch, so one delay of 5 ms in any of 16 threads decides it. In runs without a
drain, the load generator's own threads are up to 14 ms late.

The pace is capped at 12,000 connections for a worker in each `drain_duration`, so that a larger drain takes longer
instead of taking more of the CPU. That change was not measured by itself.

## What a late batch waits for

A temporary trace recorded, between any two protocol steps, a worker's wall time, CPU time, page faults and
run queue time (`/proc/thread-self/schedstat`).
In four drains on an idle machine, there were 876 gaps of over 1.2 ms. In 800 of them the
worker was runnable and waited for a core, for up to 5.9 ms. The run has 43 busy threads on 32 vCPUs, and a woken worker
lands behind a load generator's thread. Page faults, the first guess, explained almost none.

A script then called `sched_setattr` and `sched_setaffinity` on the threads, in three rotating runs each:

| setting | gaps | freeze p99.9, ms | stall p99.9, ms | generator's lag p99.9, ms |
|---|---|---|---|---|
| the defaults | 294, 317, 262 | 7.4, 8.4, 6.6 | 21, 10, 16 | 6.8, 2.8, 3.5 |
| slices of 300 µs for workers and 700 µs for the router | 181, 339, 207 | 6.4, 8.7, 6.8 | 9, 16, 12 | 2.0, 3.5, 2.9 |
| 10 cores for the 16 workers, and 22 for the rest | 159, 165, 218 | 10.1, 7.5, 8.5 | 52, 291, 11 | 3.9, 7.0, 3.2 |
| the generator at `SCHED_IDLE` | 31, 107, 16 | 3.6, 6.0, 3.1 | 115, 179, 50 | 45, 59, 18 |
| 8 workers on each node, in four other runs | 303 to 545 | 6.0 to 9.0 | 16 to 68 | 5.3 to 17.9 |

When the clients yield their cores, the freeze meets its target, except in the run in which the host took 34 s of CPU time
away. But the clients are then late themselves, so the benchmark does not do that. No setting was kept.

## A share of time for handshakes: no gain

Under a flood, Initial packets get a time slice after every 16 kB of input, which is 13 flood packets.
`experiments/handshake-share.patch` limits them to a third of a busy worker's time. The largest stall in three
alternating runs was 61, 101 and 103 ms without it, and 42, 123 and 107 ms with it. In one further run with it, seven
clients failed to connect before the drain, so it was dropped.

A reproduction on an overloaded worker ended in the node's handshake timeout. The likely cause is a client that loses
its Finished after a long wait in the Initial queue: its probe timeout is then longer than the handshake may take. The
benchmark now connects 1,000 clients a second for each worker, instead of 8,000 in all.

## CPU time for a handoff

It is 135 µs on a busy machine, against a target of 50. The transport's own share is 11 µs
([transport-speed.md](transport-speed.md)). The figure also covers the exchange of new connection IDs with the client,
and the wake-ups of 16 otherwise idle workers. The profile is flat: 52 µs in the kernel, of which 19 are context
switches and wake-ups, 8 in the allocator, 5 in Protocol Buffers varints and merging, and no other function over 4.

Two thirds are on the targets, where each client's answer to its new IDs wakes an idle worker with a cold cache.
`experiments/handoff-cpu.patch` tried five changes, each by itself, in three rotating runs. The host took CPU time away in
the first and third, which raises every figure.

| change | CPU for a handoff, µs | cost elsewhere |
|---|---|---|
| none | 171, 128, 159 | |
| prefetch a batch's connections on the source | 163, 125, 161 | none, and no gain |
| acknowledge RETIRE_CONNECTION_ID at once, which saves a timer | 153, 138, 159 | one more packet for a busy client, and no gain |
| batches of 64 instead of 16 | 134, 121, 137 | four times the work inside a freeze |
| wake a worker at most every 2 ms instead of 0.4 ms | 143, 101, 141 | up to 1.6 ms more delay for every message |
| drain in 200 ms instead of 600 ms | 129, 101, 115 | three times the extra load during the drain |
| all five | 85, 74, 90 | under load, a freeze of 3.2 ms at p50 and 11 to 14 ms at p99.9, against 1.2 and 6.0 ms |

Even all five miss the target, and each gain is paid for in stall, which matters more. None was kept. A drain of 15,000
connections costs 2 s of CPU time in all.

## A slower pace: no gain

On separate machines, spreading the drain over 850 ms instead of 600 ms gave largest freezes of 10 to 17 ms against 9 to
21 ms, in four drains each. Halving the pace while the source is 1.5 ms behind gave stalls of 20 and 27 ms at p99.9 in the
two quiet runs on one machine, where the runs at the default pace had 17 to 30 ms.

That series also showed that `load --seed` could run only once against a site: the seed determined the first connection
IDs, and a node ignores the ID of a completed handshake. They are now random outside the simulator.

## Thread counts and noisy hosts

Before the benchmark went from 4 node workers and 8 router workers to 6 and 10, a quiet host gave a stall of 27 ms at p99.9 and
41 ms at most in 20 drains, and 130 µs for a handoff. The series after it were much worse, also without a drain, so both settings
ran alternately on commit `6730f8a`. Each cell has two drains and two runs without one.

| workers | largest stall of each drain, ms | without a drain | CPU time that the host took, s |
|---|---|---|---|
| 6 and 10 | 176, 192; 22, 131; 95, 96 | 87, 158; 81, 91; 73, 82 | 201; 42; 3 |
| 4 and 8 | 42, 84; 49, 96; 9, 12 | 72, 208; 106, 111; 11, 17 | 44; 3; 2 |

The last cell shows that this code can still drain with no measurable stall and a freeze of 5.0 ms at p99.9. But runs with little
stolen time also stalled 100 ms with both settings, always with a generator lag of 45 ms or more. So stolen time does not explain
everything, and the comparison does not show which setting is better. The generator's threads are about 90% busy, and giving them
more cores is the next thing to try.

## A core for each thread: kept

Sampling each thread's `schedstat` explained those stalls. The run had 53 busy threads on 32 vCPUs and used 26 cores during the
drain. Its threads waited for a core for 11 s in each second, although the cores were 15% idle. These kernels tick at 250 Hz, so one
such wait takes up to 4 ms. The drain's code was not the cause: a run without a drain stalled 65 ms beside a drain's 69.

| layout: generators, router, source, peers | largest stall of each drain, ms | cores that the host took |
|---|---|---|
| 14 + 5, 10, 6, 3 x 6, not pinned | 69, 116, and 151 to 467 in eight later runs | 1.4 in the second |
| 14 + 5, 5, 3 pinned, and 9 peer workers on 5 cores | 946 | 0.3 |
| 14 + 3, 6 pinned, and all 16 node workers free on 9 cores | 20, 134 | 0.3, 1.0 |
| 13 + 3, 6, 4, 3 x 2, all pinned | 49, 69, 34; 916 without a drain | 2.4, 2.4, 1.3; 4.4 |
| **15, 7, 4, 3 x 2, all pinned**, on a quiet host | 8, 46, 10 | 0.1 or less |
| 19, 10, 6, 3 x 6, not pinned, alternating with those | 40, 19, 14 | 0.2 or less |

In the last two rows, the freeze time at p99.9 was 3.0, 2.1 and 1.8 ms pinned, against 7.0, 7.0 and 6.3 ms. **That gain is in the
benchmark, not in the nodes.** It stands for the separate machines of a real site.

A pinned thread cannot borrow time. Six router threads were 87% busy, and fell 900 ms behind when the host took 14% of the machine.
The seventh core came from running both load generators on the same threads, which also shortened a run's setup.

Pinning the nodes' workers on separate machines gave nothing: a median freeze of 18.7 ms at p99.9 against 17.4, in eight drains each.
So nodes have no such setting.

Ending the injected delay of a finishing client with a long backlog was meant to shorten a run. It also made the finish timeout of
the fault tests less strict, and was reverted.

## Inside the freeze

With pinned threads, a trace of each batch showed where its 1.0 ms goes on a quiet host: 0.17 ms to freeze, 0.33 to restore, 0.05 to
free the source's copy, and 0.33 for the three messages to be read. Each change ran by itself.
[A patch](../experiments/freeze-settings.patch) selects all but the second.

| change | a host that took 4 cores, one run: p50 and p90 of a batch | a quiet host, three runs | |
|---|---|---|---|
| Read peer messages after 2 kB of client packets during a handoff, instead of 16 kB | 2.5 and 5.5 ms → 1.9 and 4.8 | no difference | Kept |
| Grow the connection table without copying it | | | Kept, see below |
| Batches of 8 | 1.9 and 4.8 → 1.4 and 4.2 | p50 1.1 → 0.7 ms; p99.9 2.1-3.3 → 2.2 | Dropped: twice the messages, for the same tail |
| Catch up at most 3 ms of the pace, instead of 20 | 1.9 and 4.8 → 1.8 and 4.3 | | Dropped: within the noise |
| Spread over 850 ms | 1.9 and 4.8 → 2.1 and 5.1 | | Dropped: it took 1,024 ms |

Every target doubled its table at the 8,192nd connection, inside a freeze. The slowest restore of a batch took 2.0 to 5.8 ms in four
runs, and 1.7 ms in one with the capacity reserved. The table now grows in chunks.

The shorter slices also give Initial packets more turns. Under a flood, the largest stall was 25 to 30 ms in three runs, against 17
to 27 ms on `be9d91a`.

A 15 ms pause kept appearing on targets, and the guess was the host's first touch of their new memory. Touching 2.6 GB of small
pages showed no fault over 1 ms, and the pauses were absent on a quiet host.

Two more attempts at the CPU time of a handoff, which was 181 and 193 µs on a busy host, gave nothing: prefetching the batch (197 and
183), and asking workers for their status every 20 ms instead of 4 (166 and 199). In the profile, the source takes 87 µs and the
targets 143, of which 92 are in the kernel. [id-rotation-cost.md](id-rotation-cost.md) has the share of the new IDs.

## Handshakes that never complete

Two of 20 drains were safe to stop only after 4.5 s. The benchmark returns the peers to service 2 s before the drain. A client that
lost the source's answer just then repeats its Initial packet to a peer, and the source keeps a handshake that nobody continues.
With 1,000 handshakes a second and 5% loss on half of the clients, every drain took 4.5 s, and all 26 handshakes that timed out
had been accepted twice. [A patch](../experiments/handshake-bound.patch) tried three bounds on that workload, in three runs each.

| bound | safe to stop, s | clients that failed to connect |
|---|---|---|
| **4 s from the start of the drain** | 4.53 | 0 |
| 4 s from the handshake's start or latest progress | 2.40-2.51 | 0 |
| 1.3 s | 1.83 | 0 |
| 1.3 s if the client has sent no Handshake packet | 1.83 | 0 |

The last two meet the target, and failed nobody here. But they end the handshake of a real client that is unreachable for 1.3 to
4 s, which P4 and its checker do not allow. The wait stalls no client, and costs a weekly drain 3.4 s, so the bound stays.

## Outliers with pinned threads

On `88adf60`, one drain on a quiet host stalled 66 ms, and one of 30,000 connections 511 ms. Neither had a profile, so `bench` now
samples each thread. The 511 ms did not return in 36 further drains of that size, but smaller outliers did, and they have three causes.

- **A saturated server thread.** Six drains of 30,000 under `perf` stalled 78 to 187 ms. In the first, one router thread was 99% busy
  for 1.6 s, with delays of up to 134 ms, while the others were about 75% busy. Before the drain, one source worker did the same.
  An overload of 10% for 5 s would give 500 ms, and a router's queue would delay the peers' clients too, as in the 511 ms run.
- **A late generator thread.** Stalls of 70 and 105 ms on a quiet host came with a generator lag of 35 and 63 ms, while no server
  thread was over 73% busy. A request and its reply each wait once. See [load-generator.md](load-generator.md#balanced-threads).
- **The host.** `perf` shows gaps of up to 34 ms in which a running core took no sample.

The source's exit after SIGKILL takes 46 to 72 ms, but on its own cores. Huge page faults in the generator were a wrong guess.

### Router workers share replies: kept

The kernel's hash gives router workers unequal shares of the clients, and a virtual machine's cores differ in speed. Any worker can
send any reply, so one that is behind now offers those of half of its clients to the others. Feedback that moves connections
between router workers would need a protocol change, and was not built.

| setting | largest stall of each drain without sharing, ms | with it |
|---|---|---|
| 10,000 connections, 3 router workers at about 95%, idle cores | 24, 25, 59, 141, 12 | 8, 10, 26, 35, 11 |
| 15,000, pinned | 16, 70, 12, 9 | 50, 7, 12, 6 |
| 30,000, pinned | 27, 23, 15, 24 | 30, 6, 18, 105 |

It helps where the router is the bottleneck, and changes nothing elsewhere. The 70 and 105 are the generator's, and the host took
two to three cores in the runs with 50 and 30. CPU time for a message in `relay` mode stayed at 2.1 times less than quinn's.

### Three paces for a busy source: dropped

The source is busiest in the first 100 ms, when it serves every connection and also drains at the full pace.
[A patch](../experiments/drain-pace.patch) tried three remedies on one worker with 5,000 connections, which is about 97% busy then.

| pace | largest stall of each drain, ms | all moved, s |
|---|---|---|
| **Constant, and slower from 20 ms behind** | 4, 26, 19, 145, 15 | 0.60-0.86 |
| Start at half of the pace, and accelerate | 6, 3, 62, 10 | 0.74-0.83 |
| Slow down in proportion, from 1 to 4 ms behind | 12, 9, 21, 11 | 0.70-0.85 |
| A sixth of the pace from 3 ms behind | 397, 7, 5, 19, 5 | 0.63-1.36 |

Two further runs gave no result; a repetition at 5,600 connections failed because the worker was too busy to accept its last clients.
Each remedy lowers the median, but the ranges overlap, and the first two showed no gain in 12 full-size runs each. A source that is
overloaded by itself is also cured only by the drain, so yielding can make it worse.

## A faster machine

The same handoff code met every drain target on a quiet Intel Xeon machine, where no server thread was over 53% busy and the generator was
never over 9.3 ms late. That supports the causes above, and is no gain of the code. In the other direction, an EPYC host that took 0.6 to
1.8 cores away gave five drains of `88adf60` a freeze p99.9 of 8.4 ms (5.9-29).

## Separate machines

The hosts decide these figures more than the code does. Each row is 20 drains and 20 runs without one.

| commit | hosts | stall p99.9 and max, ms | without a drain | with 1% loss | freeze p99.9, ms |
|---|---|---|---|---|---|
| `6730f8a` | | 46, 47 | 45, 47 | 21 | 20 |
| `88adf60` | One generator lost half of its CPU time | 305, 332 | 287, 324 | 147 | 19 |
| `69ed669` | No machine lost over 10% | 32, 32 | 70, 72 | 21 | 12 |
