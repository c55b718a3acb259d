# Placement by cost

## The problem

A drain counted connections. With two one-worker nodes of 6,500 reference connections each, it overloaded the peer, stalled
every client there for 250 to 560 ms, timed out, and left the peer so. With a third, empty node the busy peer still got 1,600 to
3,000 more. The only guard was a 10 ms input delay, which appears after the load has arrived.

## What to measure

| option | result |
|---|---|
| The thread's utilization | A worker at 85% of its capacity was 96% busy, so utilization leaves no range in which to decide. Wake-ups are a fixed cost that batches amortize |
| Packets and bytes | Free, but blind to an application that takes 30 times as long for one connection's packets |
| The clock after every piece of work | Three or four readings for a message, about 1% of its CPU time by calculation. Not built |
| **The thread's CPU time, less wake-ups, shared out by sampled laps** | Kept |

One iteration in eight is timed, chosen by a pseudo-random sequence. A least-squares line through those iterations' packet counts
and CPU times gives the cost of a wake-up. The connections' own time is taken out first, because a costly application would
otherwise flatten the line and count as wake-ups. The total comes from the thread's CPU clock, so sampling only affects shares.

Wall time would count a machine's other tenants as load, and refuse drains on any busy test machine. A worker that is starved
instead shows as being behind, and gives no credit.

`bench` searched one worker's capacity on a 32-vCPU EPYC machine, with a new process for each row:

| connections | reported load | p99.9 delay, ms |
|---|---|---|
| 4,000 | 41% | 2.7 |
| 6,000 | 62% | 3.5 |
| 6,750 | 58% | 2.8 |
| 7,125, twice | 99%, 82% | 86, 5.1 |
| 7,312 | 66% | 7.5 |
| 7,500 | 89% | 195 |

The same connections cost 66 to 99% of a virtual core, and on separate machines 5,850 cost 42 to 76%. So no configured capacity
could be right, and the load predicts the delay better than the count does: everything up to 82% was served, and nothing from 89%.

The first limit was 88%. With it, the full-site run was refused by only 0.06 cores. The peak run needs 78%. The limit is 85%.

Two kinds of work are left out, because counting them refuses good drains:

- Handshakes take all idle time in a flood, and a burst of them just before a drain would price every connection too high.
- A download on a fast path takes a whole core, so the first one to move would close its worker to the rest. Connections with a
  send backlog together count for at most 25%.

The speed test is a chain of dependent multiplications. A test of throughput would differ by a third with a busy sibling thread. It
sees only the clock rate, and measurement after the move corrects the rest.

## Wrong estimates

A target counts an arrival twice until its 250 ms window covers it. In the model test, three sources whose estimates are half of
the truth fill a target to its limit and not beyond. In the simulator, a target that becomes five times slower as the drain starts
returned 4 of its connections, and the longest stall was 42 ms.

The overload takes 250 to 600 ms to reach the source. A drain of few connections with no routing lag is over before that. Holding
every drain for that long would miss the 0.8 s target, and was not done.

## Which worker

With weights proportional to spare capacity, peers at 85%, 65% and 35% end at 92%, 86% and 77% by calculation. Always taking the
emptiest worker puts every idle connection on one. The fourth power ends within a few percent, and keeps equal workers equal.

A lookup asks one worker of each node. Asking all would multiply its cost by the worker count. Instead the workers of a node share
a set of the keys that are away from home, and the home worker passes the query on. The owner answers the asker itself, so an
asker of `8a0f9d9` needs no change.

## A queue in the network

In a rehearsal with 40 machines, a drain to one target filled the machines' tunnels while the workers were idle. The pace now
halves when every round trip of a 10 ms period is 2 ms over the shortest. In the model test of a 6 MB/s link:

| pace | median freeze, ms | all moved, s |
|---|---|---|
| By CPU time alone | 48 | 3.0 |
| Halving, and recovering by an eighth in each period | 17 | 3.0 |
| **Halving, and recovering by a 32nd** | 6.8 | 3.2 |

With 20 ms of random delay on every message it mistakes that for a queue, and takes 4.1 s instead of 3.3.

## The routing lag

| option | result |
|---|---|
| Move everything in 250 ms | Needs twice the handoff rate that already fills the source |
| Announce `drained` early | Other nodes learn it at once, and then stop asking this node in lookups |
| Let routers announce their lag | True only of the benchmark's artificial lag |
| **Ask only routers to bypass the node, once the rest takes less than their measured lag** | Kept. The reference run was safe to stop 174 ms after the last commit, instead of 525 |

## The stall at peak

The first peak run on one machine stalled 28 ms against 6.5 without a drain, and the first reference run 33 against 7.9. The
samples of thread utilization show why: in some 100 ms of the peak drain the source was 98% busy and a peer 100%. In the reference
drain, the load generator's own lag rose from 6 to 19 ms, because it answers every connection's new IDs.

[A patch](../experiments/peak-pace.patch) tried three changes in the peak run on separate machines, one run each. The table has
the source's clients' largest delay while connections moved. The hosts decide much of it, so it also has the source's load.

| change | source's load | delay, ms | all moved, s |
|---|---|---|---|
| None, on two sets of machines | 63%; 80% | 53; 268 | 1.26; 1.68 |
| A quarter of the idle time instead of half | 40% | 47 | 1.29 |
| A slowest pace of 700 µs instead of 300 | 98% | 54 | 2.16 |
| That, and hot connections not first | 80% | 63, and 72 before the drain | 1.48 |

The share changed nothing, because the slowest pace already applied. That was the fault: at 300 µs, a source at 80% saturated, and its
backlog grew for a second. A source now slows as far as 1 ms, provided that it still finishes in 4.5 s, and a target to 500 µs. Hot
connections still go first, since the run without that shows no gain and they are the hardest to fit.

## Against `8a0f9d9`

Three alternating runs of `7af2006` left this open:

- **One peak drain of three was refused**, where `8a0f9d9` drained all three with a stall of 12 to 14 ms. Its nodes measured
  77%, 83%, 72% and 44%, against 54%, 53%, 33% and 38% in the next run. Whether those cores were really that slow, or the estimate
  was too high, is not known. The limit was calibrated before workers stopped waiting for batches.
- The peak run shows no gain in stall over `8a0f9d9`. The gain is the refusal of a site that is too full.
- The reference run is safe to stop after 1.0 s instead of 0.8. The overlap saves 0.33 to 0.38 s, but the transfer takes 0.81 s instead of
  0.61, with the source's busiest thread at 93 to 97%. No faster pace was tried.
- One `chaos --peak` trial filled its nodes to 65%, 30%, 60% and 85%, and was stopped after 48 s, before its verdict.

## Calibration

The meter logged every sample of four peak runs and a capacity search, on a quiet 32-vCPU EPYC machine. The capacity was 7,312 connections,
or 375,000 packets a second.

| part of the capacity | thread busy | iterations in 1 ms | reported load | µs of load for a packet |
|---|---|---|---|---|
| 35% | 71-79% | 11 | 45% | 3.3 |
| 65% | 86-88% | 10-11 | 64% | 2.6 |
| 85% | 93-99% | 6-8 | 77% | 2.4 |
| 100%, p99.9 of 4.9 ms | 93-98% | 4-7 | 82% | 2.2 |
| 103%, p99.9 of 33 and 71 ms | 95-100% | 1-5 | 88-92% | 2.4 |

So the limit of 85% is the real capacity, and the refusals had two other causes. Light workers overstated their load, because the regression's
intercept (22 µs) misses the cold cache after a wake-up. And the same traffic cost 48 to 93% from one half second to the next. The four peak runs
predicted 71 to 92% for the peers, and the two full sites 107 and 111%.

| option | result |
|---|---|
| A limit of 99% | All four peak drains ran. Not kept: it leaves no slack |
| No limit, and only the signal of being behind | The full site stalled 276 and 444 ms, moved over 7,000 connections back, and timed out |
| **1.3 times the intercept, and at most 40 µs** | The 35% node reports 32 to 44%, instead of 39 to 47%. The former bound of 60 µs hid a tenth of a saturated worker's load |
| **Changes under 12% count over 2 s** | In the model test, noise of ±7 points moves the announced load by under 1.5. Credit uses the higher of the two figures, or each dip would let more in |
| A load of at least 1 less 5 times the idle time | Wrong, and reverted. Wake-ups keep a thread 96% busy at two thirds of its capacity, so sources at 70% reported 86%, and one drain of four took 3.7 s |

On a machine whose cores are contended, the intercept is 35 to 40 µs and too high, so a light worker understates its load by up to a third. A drain that does
not fit can then start. Credit stops it, because the error vanishes as iterations become few.

## Fault trials at peak

`chaos --peak` now gives the probe application 40 µs of work for each event, so a trial reaches the peak with about 2,000 connections and has its verdict in 27 s.

| finding | cause | change |
|---|---|---|
| Two simultaneous drains stayed `draining` for 20 s without room, and all new clients went to two full nodes | A drain waited for its timeout | It is refused after 2 s, and the node serves again |
| A node answered no handshake, although its peers had room. The independent check saw it at a load of 75 to 79% | It had only part of its core, and `overloaded` needed 85% | 50% suffices while a worker stays behind |
| A starved target stalled 8.5 s, and one whose replies were dropped lost a connection | The trial: the fault alone hit the target's own clients. The drain gave the starved one 7 of 2,953 connections | Such a node gets only the load that it can carry |
| A second node's SIGTERM, and a move to one peer, found no room | The trial: a site at its peak cannot lose two nodes | Those scenarios run at half of the load |
| The source stalled 525 ms, from before its drain | The trial filled it to 90% | Smaller steps |

Of 44 trials in 25 scenarios, 7 failed for those reasons, and pass since. Three more failed: `planned`, `target-killed` and `source-paused`
with seed 11 stalled 438 to 835 ms, and the last also failed 144 times under P4, first by handshakes that timed out before its drain. They ran at once, at a load average of 54, and threads waited up to 186 ms
for a core. A worker with part of a core still announces the spare time of a whole one, so the drain overloaded even the peer at 29%, and took 726 connections back.
One at a time, the same seeds stall 19 to 27 ms.

## Part of a core

A thread with a duty cycle shared one core with spinning threads. Each cell has the fractions of the time in which it ran and was queued.

| Spinning threads | True share | Load 2% | 10% | 20% | 40% |
|---|---|---|---|---|---|
| 1 | 0.5 | 0.04, 0.01 | 0.17, 0.02 | 0.30, 0.01 | 0.46, 0.26 |
| 3 | 0.25 | 0.04, 0.13 | 0.14, 0.43 | 0.22, 0.67 | 0.25, 0.75 |
| 7 | 0.125 | 0.04, 0.29 | 0.11, 0.83 | 0.13, 0.87 | 0.13, 0.88 |

| Estimate of the share | Result |
|---|---|
| The idle time in `/proc/stat` | Not built. It is zero beside idle-priority work, which takes nothing from a worker |
| 1 less the queued time | 0.87 instead of 0.25 at a light load, so it is right only after the overload |
| A time slice over that and the mean wait | A node beside three spinning threads announced 0.5 to 0.7 cores. Most wake-ups preempt at once, and hide the long waits |
| **Running time over running and withheld time** | That node announces 0.28. With one competitor it is too high until the core is full, which counting each estimate twice covers |

Withheld time is the run queue's, less 30 µs for each wake-up, and the rest of the wall-clock time in which the worker had work and did not run. That rest covers steal, throttling and SIGSTOP without
reading any of them. A quota shows only once it is exceeded, so it is read from the control group, less what other processes use of it.

A node with 4,000 reference connections drained to one with 700, in one run each:

| Target | Before | Its own clients' median and largest delay, ms | After | The same |
|---|---|---|---|---|
| Shares its core with three spinning threads | Timed out with 2,903 moved | 48, 146 | Refused after 0.5 s | 2.5, 22 |
| Has a quota of 0.35 cores | Moved all in 2.8 s | 41, 115 | Refused after 0.5 s | 0.9, 13 |

## A starved source

A source was stopped six times for 0.9 s, and ran only for a status call in between. Its load fell from 0.31 to between 0.02 and 0.09. There were three causes: the window averaged over the pause, each account
decayed through it, and a lap that spanned it was charged eight times its length, which made every other connection cheap. A long lap is now bounded by the thread's CPU time. While a worker gets less time than its
load needs, and for 2 s after, the meter's clock advances only by the time that its work accounts for. The same test then reports 0.25 before and 0.25 to 0.43 during the pauses. The backlog makes it err on the safe side.

One simulator test then left a target at 98% that was behind only now and then. Above 95%, one such sample now counts as an overload.

The three failed trials pass on `5c78da1` with stalls of 15 to 22 ms, but that machine was not oversubscribed.

## The first cases again

One run each, with unpinned threads. The first three rows are of `11876a8` on a busy machine, and the others of an earlier build on a quiet one.

| site | result | largest stall, ms |
|---|---|---|
| Two nodes with 6,500 connections each | Refused after 0.5 s | 37 |
| The same with a third, empty node | Safe to stop after 1.22 s | 39 |
| The two nodes without a drain | | 15 |
| `direct` mode, one of two nodes at a load of 67% | Refused after 0.5 s | 8.3 |
| Two of three at 56%, at once | Both refused after 0.5 s | 2.3 |

That earlier build had the bound by idle time. It refused both of the first two drains, with the source at 92%, and those runs stalled 123 and 142 ms with nothing moved.

## A target that overstates its capacity

On separate machines, a SIGTERM whose connections nearly fitted moved about 700 of them to a starved target and back every 2 s, for 28 s, with stalls of up to 380 ms.
After each recall the target announced spare capacity again.

| Option | Verdict |
|---|---|
| The target gets nothing more in that drain | Not built. One burst would make a shutdown close connections that fit |
| No recall after the second | Not built. The target's own clients would stay overloaded after the source has gone |
| **A backoff from the second overload on, of 2 s doubling to 8 s** | Chosen. It leaves about 5 such cycles in 30 s instead of 14, by calculation, and shortens no stall. Only a controller test covers it |

## A connection that fills its worker (KB940)

A client that sends as fast as it is answered uses all of any worker. Its cost was capped at 77% of the source's core so that it would fit an idle worker, but an idle worker
that waits for its core 3% of the time reports a total of 77%, and a spare of 65%. So the drain of one such connection to two empty nodes was refused, at once and without naming a
resource, because their spare was enough in total. The interoperability suite met that once, on a busy host.

| Option | Result |
|---|---|
| Count the reserve of 95% in the plan | Not built. It moves the limit from 1% of waiting to 2.4% |
| A lower cap on a connection's cost | Not built. It would understate real hot connections beside other clients |
| **A worker without connections takes any one** | Chosen. No other client can suffer, and if the worker is too slow for that one, the source takes it back |

A shortage that comes from divided spare capacity now waits 0.5 s like any other, and says so.

## The rules in 0.2.0

| Resource | A connection's cost | A node's total |
|---|---|---|
| CPU time | Its packets, timers and application calls, and its share of the system calls | The part of a core that each worker gets, within the control group's quota, scaled by a speed test |
| Bandwidth | The bytes sent to its client | `bandwidth_mbit_s`, or the speed of the interface that leads from the service address to the internet, or in `relay` mode to the other members. While the link holds connections back, the rate at which it sends |
| Memory | 8 kB and its snapshot. A plan uses the growth of the process | What the machine has available, within the control groups' `memory.max`, `memory.high` or `memory.limit_in_bytes` |

- The load leaves out wake-ups, handshakes and handoffs. A change of over 12% shows within 250 ms, and a smaller one over 2 s.
  Run-queue waits, stolen time and pauses lower a worker's total, but not its load. A total that was measured at saturation recovers by 4% of a core
  a second, or sooner under load. An idle worker on a shared core overstates its total, so a drain to it can be refused only after some connections have moved.
- Placement fills 85% of each resource, about where a worker's p99.9 delay reaches 10 ms. What remains below that is **spare**.
- Downloads with a backlog together count for at most 25% of a core or link.
- A [group](../docs/groups.md) costs the sum of its members.
- Work in other threads or processes, such as a gateway's backend, is not measured.

`status --site` shows each node's `LOAD` and `SPARE` for its scarcest resource. The JSON and the
[metrics](../docs/metrics.md#node) have all three.

### How it is used

| Decision | Rule |
|---|---|
| Start of a drain | It is refused after 0.5 s, before anything moves, if the targets' spare capacity is less than the node's load and that of other drains in progress. `--on-timeout close` and SIGTERM move what fits |
| Credit | A target worker grants what it can carry, counting its grants to all sources. An estimate counts twice until its real cost has been measured. Unmeasured arrivals may add a tenth of a core, or as much as the worker already carries. A source above 75% may fill an empty node to 95% |
| The last 5 s before SIGTERM or `--on-timeout close` closes connections | Targets fill 95% of their CPU time and bandwidth. No backoff applies, every refused connection is tried again, and no connection is taken back for an overload. |
| Choice of a worker | The emptiest workers fill first. A connection that uses 1% of a core or more moves first and alone. One of over 10% that fits no worker may fill one to 95%, if the node has the spare capacity |
| Pace | Handoffs take each side's idle time, and the most expensive connections move first. They yield to a backlog of client packets, to a new queue on the way to a target, and to congestion. The slowest pace moves 15,000 in 4.5 s |
| A worker that is behind | From 10 ms behind its client packets, it gives credit only for joins. From 300 ms, its handoffs get up to three quarters of its time. From 1 s, it waits for no [confirmations](../docs/targets.md#after-commit) of a target that works |
| A wrong estimate | A worker with over 50% load that stays behind for 100 to 300 ms is **overloaded**. A draining node that is not takes a third of its connections back from that target every 300 ms, each only once. A second overload excludes the target for 2 to 8 s. If room is still missing after 2 s, the drain is refused and the node serves again |
| `rebalance` | Once any node's load is 30%, of at least one whole core, it evens out the scarcest resource. Below that, it evens out connection counts |

## Routing lag in 0.2.0

A node times how long routers take to apply its states, and spreads a large drain over 70% of that, up to 350 ms. Once the rest should take
less than the lag, it asks routers to bypass it. Any later connection gets its packets through a lookup.
