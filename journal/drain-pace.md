# The pace of a drain

The reference run was safe to stop after 1.0 s instead of 0.8, and distant peers froze connections for 91 to 142 ms instead of 70. Unless
a row says otherwise, it is one run on a quiet 32-vCPU EPYC machine, with 1,000 lobby connections on each peer. Equal runs differ by 0.2 s
in the time until all have moved, so the tail after that compares better.

## Safe to stop

A drain ends when three things have: the transfer, the routers' lag after the request to bypass the node, and the last confirmation.

| change | all moved, ms | tail, ms | decision |
|---|---|---|---|
| None | 745 | 172 | |
| The lag is known from the node's earlier states | 821 | 164 | Kept. No gain while confirmations decide the tail. In the controller's test, a transfer of 600 ms is safe after under 800 instead of 870 |
| And a third of the clients, whose answers are prompt, move last | 933 | 156 | Kept. No gain by itself |
| And confirmation queries every 20 ms instead of 60 | 812 | 105 | Not kept: three times the queries |
| And the bypass is requested a whole lag ahead, instead of three quarters | 886 | 109 | No gain |
| The same, without the prompt clients last | 935 | 175 | So that order gains about 65 ms |
| The third row, with 75% of the idle time for handoffs instead of 50% | 527 | 130 | Kept, at 70%. The largest stall was 9.2 ms, against 5.3 to 10.9 above and 6.7 without a drain |

## The stall at the start

The timeline has its largest delay in the first 50 ms: 9 ms in the reference run and 10 to 24 ms at peak, against 3 to 5 ms while
connections move. In the profile, the admin connection's TLS takes 2 ms, each dial 2.3 ms, and the first listing of connections 2 to 3 ms. In the
peak run all of that shares the worker's one core.

| change | delay at the start of the peak run, ms | decision |
|---|---|---|
| None | 17, 10 | |
| Dials at nice 10 ([patch](../experiments/dial-priority.patch)) | 24, 8 | No gain |
| The listing is sorted in slices of 512 | 7, 7, 6 | Kept |

## Distant peers

| change | freeze p50 and maximum, ms | safe to stop, s | largest stall, ms |
|---|---|---|---|
| None, at the full rate | 102, 128 | 2.19 | 93 |
| Batches are spread over their three round trips | 92, 118 | 2.27 | 92 |
| No spreading, but three threads for the benchmark's delay line | 62, 66 | 1.80 | 55 |
| Both, three runs | 62, 67 to 76 | 1.93, 2.01, 3.02 | 77, 78, 98 |

The guess of bursts was wrong. The one thread that delayed the packets was saturated, so the link had 46 to 50 ms instead of 30. The stall of 581 ms in an
earlier series came with 114 ms of generator lag. An oversubscribed machine repeated it (667 ms, with 338 ms of lag), and no quiet run did.

Spreading stays, over two round trips so that it does not limit the rate, because a slow link needs it: once targets granted 48 connections at once, the model
test's median freeze rose to 26 ms without it. In the run of 3.02 s, the rate fell to a sixth for the last second. The likely cause is the queueing pace, which
halved in each 10 ms although its feedback took 30, and recovered only with each fourth batch. It now waits two round trips, and recovers by time.
Three runs then took 1.83 to 2.23 s. The first 0.35 s are the round trips of the link and the first confirmations, and forwarding keeps the source's workers over 90% busy.

## CPU time for a handoff

It is 113 and 125 µs in two runs, against a target of 50. The profile is as flat as in [drain-stall.md](drain-stall.md#cpu-time-for-a-handoff), which has
five attempts: 48 µs on the source and 79 on the targets, of which 54 are in the kernel, and no function of ours has over 2.

## Separate machines

The first runs, of `88ff0a3`, had eight routers. At the full reference rate they lost 2,903 to 61,229 datagrams, with or without a drain, and took 3.2 s.
[The present layout](../experiments/separate-machines/run) has five routers of two workers. The source then sends its 1.2 Gbit/s in 21,000
batches a second, and its tunnel takes 78% of a core.

One of three reference drains stalled 424 ms, and one router's clients lost 383 datagrams. That stall began 0.7 s after the source was killed, on a peer
whose host had taken 53% of its CPU time just before. Where the datagrams were dropped is not known. The script also refused up to 36 replaced connections while it
placed the clients, because no node served for an instant. It now overlaps the nodes' slots.
[Later runs](datagram-losses.md) account for such losses.

## Spreading over the routing lag

On a newer EPYC processor, the transfer took 0.29 s and the node was safe to stop after 0.6 s, because routers need 0.5. The burst gained nothing, and kept the router's active threads 99% busy.
Each row is one run with 1,000 lobby connections on each peer. The delay is the range of the largest in each 20 ms of the transfer's first 0.3 s.

| change | safe to stop, s | delay, ms | decision |
|---|---|---|---|
| None, without and with handshakes | 0.60, 0.59 | 3 to 12, 3 to 8.5 | |
| The router adds half as many workers when a node starts to drain | 0.63 | 2 to 10, while other processes took a target's core | Kept, as a doubling. The busiest thread had 87% |
| And the transfer is spread over 450 ms | 0.70 | 1.6 to 3.3, against 1.6 to 2.5 before the drain | Kept, as 85% of the measured lag |

## Downloads with 15,000 connections

The run had 5,000 connections. With 15,000 and the same half-used link, the first 150 ms of the drain delayed clients. Copies yielded to the link's queue, but small batches did not.

| change | largest delay in the first 0.2 s, ms | largest freeze, ms | safe to stop, s |
|---|---|---|---|
| None | 20.5 | 10.3 | 1.36 |
| Spreading over the lag | 16.4 | 19.1, while a target waited for its core | 1.26 |
| And no batch while client packets have waited 1 ms for the link | 11.4, while the host took 3 cores and the delay before the drain was 3 to 5 | 10.6 | 1.44 |

## A freeze of three round trips

The distant run reported a freeze of 92 ms, although no client stalled over 49. The likely cause, which a model test reproduces, is that both copies of DONE share a datagram. When that was lost, the repeated DONE had no freeze time, so the source used its own, which
included the repetition. The target now keeps the time with the outcome. Four later runs still reached 71 to 93 ms, with a generator lag of 6 to 45 ms, so that was not the only cause.

## A queue beyond the machine

On separate machines the source's tunnel is nearly full, and a reference drain adds 100 to 200 ms to its queue, which the node's sockets do not show. The queueing pace reacts only after four round trips of each path,
and its slowest pace applies to each target. [A patch](../experiments/long-queue-pace.patch) jumps to that pace at 10 ms of queue, and divides it among the targets. In a model of three targets behind 5 MB/s, the
median freeze stayed at 54 ms: requests showed a queue of only 2 to 35 ms. It was not kept, and the miss is open.

## CPU time for a handoff, again

It is 93 µs on the newer processor. The profile's 82 µs are 33 on the source and 48 on the targets. The kernel has 36, half of them in context switches and wake-ups, and no function of ours has over 1.5.
Confirmations, the directory and the control threads, which are new or busier since `8a0f9d9`, take about 7. User space alone takes 46, so no change to wake-ups reaches 50.
Confirmation timers now share their wake-ups. That was not measured by itself. With the spreading, two alternating runs took 112 and 72 µs, and `8a0f9d9` 130 and 87.

Three reference drains of `1cfdf59` and `df8c8eb` were safe to stop after 0.73, 0.60 and 0.67 s. They stalled 7.2, 48 and 14 ms, with a generator lag of 3.2, 23 and 8.7 ms.

## A pace that left the workers idle

In a site of 400, drains to one empty target moved 3,700 connections a second, on machines that were 40% idle. The first guess was the limit of connections in doubt. But that rate is the
floor of the queueing pace (266 µs), and near those of the target (250 µs) and the source (300 µs). On a contended host, one drain of 16,500 took 4.2 s while its two workers were 29% and 37% busy.
A trace showed the target's pace refusing credit, and each refusal costing the source a whole batch of its own pace.

These runs are of one build with switches, on a quiet 32-vCPU EPYC machine, three times each. Steal was under 0.3 cores, and the generator lagged by 3 to 9 ms, unless marked.

| Reference drain | All moved, ms | Safe to stop, ms | Largest stall, ms |
|---|---|---|---|
| No drain (steal up to 2.0, lag 9 to 11 ms) | | | 26, 24, 12 |
| The most expensive connections first, and the routing lag as an end time | 895, 717, 659 | 1,043, 1,016, 954 | 15, 17, 13 |
| And departures count as idle time at once, refusals are refunded, the transfer takes 70% of the lag, and the bypass is requested a whole lag ahead | 478, 646, 548 | 786, 964, 915 | 11, 14, 14 |
| **And handoffs take all idle time, instead of 70%** | 392, 423, 413 | 851, 800, 830 | 11, 13, 16 |
| And a target's first step is 0.2 cores, instead of 0.1 | 460, 434, 378 | 898, 900, 794 | 14, 14, 15 |
| And 130% of the idle time, with steps that triple (second run: steal 1.6, lag 37 ms) | 370, 516, 379 | 799, 827, 822 | 14, 57, 14 |

The last two gain nothing, and were not kept. The noise of the runs without a drain hides any effect on the stall.

| Share of the idle time | 70% | 120% |
|---|---|---|
| 16,500 idle connections and 200 players, one worker to one: safe to stop, s | 1.58, 1.33, 1.23 | 0.95, 0.92, 1.06 |
| The players' largest delay (before the drain), ms | 5 (1), 4 (1), 8 (1) | 9 (1), 11 (2), 9 (5) |
| 42,000 idle connections and 3,000 players on a worker that is 77 to 90% busy: safe to stop, s | 3.50, 3.99, 3.07 | 3.19, 2.40, 3.16 |
| The players' largest delay (before the drain), ms | 63 (8), 61 (19), 48 (3) | 53 (56), 30 (5), 114 (52) |

That source took 10.1 s before. Its players used to move **last**, because clients that confirm promptly were kept for the end. Those may now use only half of the idle time.

Four more changes were measured in virtual time:

- **The queueing pace** compared each round trip with the shortest. One period in 22 with a queue holds it at its floor, and a noisy site has more. It now ignores delays that the site had before the drain.
- **Batches that wait for credit are not in doubt**, and the limit grows with the smoothed round trip, to 1,024. With both, 16,500 connections move to one target in 1.5 s at round trips of 0 to 12 ms, and in 2.7 s at 40 to 80 ms.
- **A wait for a target earns no burst.** Before, the pace caught up 20 ms at once when the first confirmations opened the window.
- **The latest load sample limits a target's credit.** The faster pace stalled clients for 326 ms on a target that was five times slower than estimated. Over ten seeds, the largest stalls were 34 to 249 ms with
  the old pace, 34 to 234 with the new, and 19 to 74 with this rule. Most seeds then need no recall, so the test of recalls now slows its target after the arrivals.

The test of a freeze with packet loss had random losses, of which two can hit one OFFER: by calculation in one seed of ten. It now loses every 500th message.

With these changes, the site of 400 moved 5,200 connections a second in each drain. A guess was that stolen time counts twice, in the measured time of a handoff and in the idle time. With each worker beside a
busy loop, 15,000 to 16,700 connections took 2.02, 1.85 and 2.75 s, and 1.81, 2.10 and 2.22 s when the pace ignored withheld time, which doubled the median freeze. The target used 38 to 43% of its
half of a core either way. So what remains is the CPU time of a handoff.

A gateway node at 71 to 80% load drained to an identical empty node in all three runs, in 1.7 to 2.6 s. Its largest delay was 82, 25 and 28 ms, against 25, 30 and 27 before the drain. Its fixed pace is unchanged.

`drain --node` of 12 of 16 one-worker nodes on 9 cores moved 179,974 connections once each, evenly, and lost none. It took **9.2 s against a target of 5 s**, in one run with no steal. The players' largest delay
was 38 ms, against 13 before it. The four targets each took 4,900 a second and were 41% busy, so they waited. The cause is not established. The guess is their own pace, which divides the wall time of all
handoff work, refused requests included, by the handoffs, and counts the wait for a shared core as used. A pace from thread CPU time, or credit that waits instead of being refused, is the thing to try.

## The wait for a core counted twice

The fleet's third run moved 5,200 connections a second in each drain. Its samples refute the conclusion above that CPU time remained the limit:

| Eighth of the drains, by rate | Moves a second | Source, cores | Target, cores | The source's reported share of a core | Its machine idle |
|---|---|---|---|---|---|
| Slowest | 2,850 | 0.36 | 0.27 | 0.33 | 21% |
| Fifth | 5,430 | 0.42 | 0.44 | 0.52 | 35% |
| Fastest | 8,500 | 0.49 | 0.53 | 0.76 | 40% |

The rate follows the reported share. The pace divided a handoff's wall-clock time, which includes the waits for a core, by an idle time from which those were subtracted again.
These changes went in together, and none was measured alone on real machines:

- The idle time is a part of the worker's own wall-clock time.
- Batches and the limit in doubt follow the mean round trip before the first confirmation, and not the shortest.
- A batch that took over 300 µs to freeze was cut short, while its target had charged all of it to its own pace. The rest is now refunded, and a batch may take a round trip.
- A target's burst allowance covers the variation of the round trip.
- The request for a bypass was withdrawn for good two lags after a burst had triggered it early, or by one late probe. Either cost a whole routing lag, which we had blamed on slow routers' clients.
- The nodes that old IDs hash to are probed during the moves, and the targets' last probes do not wait for the other nodes' acknowledgments.

| One run each | Before | After |
|---|---|---|
| 16,500 idle connections, one worker to one, each beside a busy loop (steal 4.1 and 4.7): safe to stop, s | 3.90 | 1.41 |
| Its median freeze, and the players' largest delay (before the drain), ms | 2.7; 45 (36) | 5.3; 28 (30) |
| 12 of 16 nodes, s | 9.2 | 5.1 |
| The fleet's median drain: moves, and from then to safe to stop, s | 3.17, 0.87 | 2.17, 0.31 |

In that fleet run the mean freeze rose to 25 ms, and source and target used 0.52 and 0.58 cores. Whether that queue is in the machines' tunnels or in their run queues is not known.

| Tried | Result |
|---|---|
| Batches of up to 64, at any round trip | With 2% loss and round trips of up to 300 ms, 814 of 15,000 handoffs aborted. With 32, and 16 beyond 25 ms, 400 do |
| The queueing pace recovers by an eighth in each period | The median freeze behind 6 MB/s rose to 27 ms, from under 8 |
| The bypass is requested 1.5 lags ahead | Routers switch while connections remain, and each of those needs a lookup |
| Deferring the new IDs of idle connections in the fleet too | Not tried. It would cost about one registration for each connection there |

## Starved sources

Two machines of that run moved 100 to 900 connections a second, and their drains timed out. One node was denied 33,000 tokens in 5 s: its own delay counted as congestion, and the recovery budget then
allowed about 1,500 a second for moves and probes together. A worker that runs every 50 ms also got one batch for each run, because its paces forgave 2 and 20 ms.

The slowest pace is now a schedule of its own, which no congestion stops and which makes up for the time between two runs. Without tokens it spreads any drain over 4.5 s, so a small drain
stays within the budget, and one of 16,500 sends about twice as much. In virtual time, a source that runs for 5 ms of every 50 and has no token moves 15,000 in 4.85 s.

## The first 150 ms

A trace of half the reference run showed the source at its slowest pace for 130 ms. Its estimate of a handoff's time started at 158 µs and fell to 35 only after 350 ms, because the first sample held the
listing, the first clients' lone batches and cold caches, and a slow pace spreads the cost of polls over fewer handoffs. The listing is now left out, and the earlier estimate weighs as much as 256 handoffs.
The listing itself takes 2 µs for each connection. It took half of the worker's time whatever its load, and now takes its idle time.

The pace also yields while the waiting client packets are over 1 ms of work. A first version yielded to any delay of 2 ms. Beside a busy loop, where each time slice causes one, it took the idle drain above from 1.41 to 1.79 s.

## Slow sites

An idle site with 180 ms between its members could not drain. The stall budget grows with the delay that clients have anyway, but only every 61st reply measured that, and none in `direct` mode.
Each round of a drain now measures it.

**A site behind queues of 500 ms, with 30% of spare capacity, still suffers.** These are simulated SIGTERMs of one of five nodes with 903 connections, and a timeout of 12 s:

| The limit is in | Safe to stop, s | Closed | Largest delay, s |
|---|---|---|---|
| A policer | 0.19 | 0 | 0.003 |
| Each member's interface | 11.7 | 0 | 6.6 |
| The workers' CPU time | 12.3 | 406 | 7.7 |
| The routers' CPU time | not recorded | 0 | 10.0 |

A slowest pace of 5 ms instead of 1, with a queueing pace that jumps to an eighth of it, changed none of these: the interfaces' row was identical, and 404 were closed. Without a limit, all 903 move in 73 ms,
before any feedback. The first second also has 1,277 probes, in a site whose nodes each have about 300 datagrams a second to spare. What is left to try is a start at the node's usual
packet rate, for moves and probes together, which doubles with each round of prompt confirmations.

**A bottleneck between busy hosts still lengthens freezes.** In virtual time, with round trips of 2 to 12 ms and a path of 8 or 12 MB/s, a drain used 80 to 90% of the path, and its median freeze was 43 to 50 ms.
The window leaves in bursts, so each period of the queueing pace has one request that meets no queue, and that pace never starts. A window of two thirds the size, a smaller allowance for catching up, and refilling
the window for each batch gave 35 to 86 ms. A gentler backoff of that pace changed nothing here, and failed the test of a slow path.

## A busy node and an identical empty one

Placement fills 85%, and the same load measures 12% more or less from one window to the next. So a drain of a node at 80% was refused by chance. A source above 75% may now fill a node that was empty to 95%: that node has no
clients of its own to protect. In the simulator, nodes at about 79% and 89% drain to an identical one with no return, and stalls of 5 and 7 ms.

The test of a SIGTERM's reserve then failed for one seed, and 3 of 16 closed a connection or two. We guessed that a source's last connections bear all of its fixed work, and so seem too expensive. Capping that
left 7 of 40. The test's clients took 96 to 101% of the target's core, and not the 85% of its comment, so it now has a load of 90%, three times the seeds, and a check that the reserve was needed.

## A full room

4,200 clients of three nodes joined one room, whose limit is 4,096. The other 104 were refused about 18 times each, and asked again after 200 ms. No connection was lost. The time of one refusal was not measured.

## Where the reference drain stands

These are runs of `75d2af1f` with [switches](../experiments/pace-switches.patch), in rotation on a quiet 32-vCPU EPYC machine. The host took at most 0.4 cores, and 1.0 in the first run without a drain. None was discarded.

| Variant | All moved, ms | Safe to stop, ms | Largest freeze, ms | Median stall, ms | Largest stall (the generator's lag), ms |
|---|---|---|---|---|---|
| No drain | | | | 3.1, 1.8, 1.8 | 6.6 (3), 3.1 (2), 4.0 (2) |
| **The product** | 522, 520, 660, 532, 480 | 662, 655, 750, 635, 636 | 4.8, 3.1, 6.7, 4.0, 4.2 | 5.5, 4.7, 7.4, 5.3, 5.6 | 11.9 (4), 12.1 (3), 75.7 (40), 17.6 (13), 14.9 (4) |
| No yield to client packets | 431, 596, 438 | 639, 677, 579 | 4.1, 3.4, 4.4 | 6.9, 5.9, 4.9 | 19.9 (7), 10.7 (7), 14.6 (2) |
| Two thirds of the pace | 739, 617, 647 | 844, 680, 724 | 5.4, 2.5, 3.4 | 7.0, 2.9, 2.3 | 18.3 (5), 8.1 (3), 14.9 (5) |

The freeze meets its 10 ms. **Safe to stop misses 0.6 s, and the stall misses its 5 ms above no drain.** The yield's effect is within the noise here. The run with 75.7 ms already had 40 ms before its drain.

| Phase | Time | What it waits for |
|---|---|---|
| Links and the announcement | 10 to 20 ms, in traces of half the load | TLS handshakes |
| Until the request for a bypass | About 0.11 to 0.14 s: what the rest leaves | The listing, the first confirmations, and a rate that predicts an end within the lag. The source has 40% of idle time at first |
| The routing lag | 0.5 s | The moves end within it |
| The tunnel's quiet period | 23 ms, in those traces | Packets in flight |

An earlier request would reach 0.6 s, but a wrong prediction then sends active clients through lookups. **The first 80 ms had a delay of 8 to 18 ms in every drain, at any pace**, so the pace does not cause it.
The listing and the control thread's handshakes fall in that time, and were not separated. That is the thing to measure next.

| The same machine | Result |
|---|---|
| The gateway with its fixed pace of 1.5 s: safe to stop; largest stall | 1.97, 1.90 s; 160, 150 ms |
| Without it | 1.35, 1.46 s; 158, 173 ms |
| A room of 2,000 with three speakers: freeze | 26 and 56 ms, while the host withheld about 6 cores |
| A gateway node at a reported 94%, to an identical empty one, in that period | Refused after 6 s, with 1,523 of 1,800 moved. Its clients waited up to 534 ms before the drain |

The gateway's clients waited 56 to 74 ms before these drains, and the generator lagged by 33 to 39 ms, so the runs do not show what the fixed pace protects. It stays until a machine with room for that load shows it.
Nothing was changed for rooms, whose freeze is still [linear in their size](groups.md#the-freeze-of-a-large-group).
A room of 1,000 freezes for 9 to 11 ms, of which its restore takes 6. So one of 2,000 needs about 20 ms on a quiet host, and 10 ms would need its members restored on several threads, or before the freeze.

## The delay of the first 80 ms

A [trace](../experiments/drain-start.patch) recorded each iteration of over 1 ms, with its CPU time and its phases, in the reference drain on a quiet 32-vCPU EPYC machine.

| Time after the command | What a source worker does | Its longest iteration | Largest delay |
|---|---|---|---|
| 5 to 14 ms | It shares its core with the TLS handshakes of the admin call and of three dials | 1.9 ms, of which 0.5 are its own | 4 to 6 ms, as on `0e361c63` |
| 14 to 33 ms | The listing: 0.7 ms at once, and 3.5 to 5 ms in all | 2 ms | 6 to 7 ms |
| 40 to 55 ms | The first confirmations open the window, and **the copies of all its downloads start together** | 2 to 5 ms, nearly all its own | 8 to 16 ms |

All three suspects were wrong or small: no target had an iteration of over 1.4 ms then. A worker has about 8 downloads of up to 86 kB, and large snapshots were outside the pace, which is why no pace changed this delay.
A worker that is 5 ms behind also started its fair queue, whose input delay then held the drain at its slowest pace.

Each row adds to the previous one, unless it says otherwise. The host took at most 0.1 cores in these runs.

| Change | Largest delay in the first 100 ms | Largest stall (the generator's lag), ms | Safe to stop, ms |
|---|---|---|---|
| No drain | | 4.6 (3), 2.9 (2) | |
| `0e361c63` | 5, 5 | 5.3 (4), 6.0 (4) | 815, 916 |
| None | 12, 13, 15 | 12.3 (3), 17.9 (7), 15.4 (10) | 656, 670, 665 |
| Not kept, but in all rows below: [a uniform load starts the fair queue later](scheduling.md#a-uniform-load) | 10, 16 | 18.5 (13), 16.1 (3) | 623, 698 |
| Large snapshots start up to 10 ms apart while small ones wait | 11, 6, 6 | 11.2 (3), 22.6 (10), 13.2 (4) | 679, 603, 595 |
| The listing yields to 0.5 ms of waiting client packets | 5, 7, 4 | 16.8 (7), 10.9 (4), 14.1 (6) | 638, 616, 574 |
| **The transfer takes 90% of the routing lag, instead of 70%** | 7, 5, 4, 4 | 14.5 (7), 10.6 (3), 8.3 (6), 14.9 (3) | 637, 584, 578, 572 |
| 80% instead | 4 | 9.9 (3) | 583 |
| 100% instead | 6, 16 | 12.2 (10), 15.7 (11) | 669, 597 |
| Not kept: the second row with the yield, and prefetches in the listing, which saved none of its time | 8 | 7.7 (3) | 608 |
| Not kept: that, with half the pace | 13 | 13.4 (3) | 849 |

The fair queue's later start was removed after these runs. With the other changes, no traced iteration of the first 160 ms came near the 5 ms at which it matters.
The yield left the listing a tenth of the time up to its own row, and a fifth after it. The host took 0.8 to 1.6 cores in three further runs at 80% and 90%, which stalled 26, 68 and 18 ms, and took 678 to 764 ms.
It took 8 to 9 cores in two runs of the first variants, which stalled 240 and 283 ms, and one more was refused for lack of capacity.

With the start removed, a second delay showed. From 200 to 400 ms the drain caught up at 50,000 to 60,000 connections a second, the generator lagged, and delays rose to 11 to 23 ms. At 90% the rate stays under 40,000.

**What stands in the way.** The stall is still 4 to 11 ms above that of no drain, against a target of 5, and above that of `0e361c63`. In three of the four runs it is a single peak within 40 ms, at no fixed time, and the delay of every other 20 ms is at most 6 ms.
Its cause was not traced. The router's threads are 72 to 94% busy, so a pause of one takes several times as long to clear. In the fourth run the delay was 8 to 15 ms in the transfer's last third.

Safe to stop is the time of the request for a bypass, plus 0.515 s. It meets 0.6 s when that request comes within 85 ms, and the four runs made it after 121, 69, 66 and 55 ms.
