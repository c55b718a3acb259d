# Scheduling a worker's time by connection

## Problem

A worker had two queues, both FIFO: the kernel's 16 MiB receive buffer, and its run queue. Whoever saturated it delayed everybody.
Players waited 3.3 s beside 400 downloads, 3.9 s beside a few hot connections, and 6 s at twice the capacity.

## Design

A worker that keeps up is unchanged. One that is 5 ms behind copies its packets into a queue for each connection
(`connections/fair_queue`), and alternates between emptying its sockets and slices of 0.5 ms. A packet's wait is added to its
`held_for`, so RTT samples exclude it, and a timer fires only if it was due before the connection's next packet arrived.

## Options

Real runs are single runs on a shared machine, where workers often got 60 to 85% of their cores. "Overload" is 400 players at 30 Hz, who
need 76% of a core, and 300 clients at 100 Hz, with a 40 µs application. "Uniform" is the simulator's tests with identical clients.

| Order of turns | Overload: players' mean and largest delay | Uniform | |
|---|---|---|---|
| FIFO | 4,900 and 5,900 ms | Within 300 ms | |
| Equal shares, as in FQ-CoDel | Not built: an equal share is 26 messages a second, and players send 30 | | |
| Earliest deadline, 250 ms later for each doubling of the demand | 170 and 1,500 ms | 570 to 1,400 ms | Noise in the demand becomes delay |
| Turns weighted by the demand squared, also times their cost | 190 and 880 ms | 430 ms | A few similar clients carry the whole backlog |
| Round robin within a factor of the usual demand, and heavy ones skip rounds | 13 and 58 ms for 3 s, then 220 and 920 | 730 ms | See the first wrong guess |
| The same by the peak demand of 10 s | 20 to 29 and 55 to 133 ms, and 360 in the first second | 370 to 870 ms | |
| **Also an eighth of the time for the oldest turn, and demands less one standard deviation** | See the results | Within 300 ms | Kept |

## Wrong guesses

- **Offered load identifies who causes an overload.** Congestion control slows a client that waits to the rate of the players. Only its peak shows it.
- **Short turns are fair.** With one packet a turn, each gets its own reply, and a worker at 105% in batches was at 168%. A turn now lasts up to 8 times its output.
- **Dropping old packets helps everybody.** Of identical stream clients, some then timed out, probably because the kept packet needed no ACK. Only heavy connections lose packets.
- **It helps a starved thread.** With 15% of a core and a target without replies, up to 41 of 50 clients timed out, and none with FIFO. The backlog
  follows a connection, enlarges its snapshot, and makes its return too slow. One return at a time left up to 10. Such a thread now keeps FIFO.
  With 3% of a core, however, the queue and dropping at the freeze let SIGTERM close nothing, so that is worth another attempt.
- **The packets' waits can replace the input delay.** The old estimate, the time since the socket was empty, stops credit earlier. Up to 20 ms of it still count.

The threshold of 5 ms is not sharp. At 2 to 4 ms, a target that is five times slower stalled a simulated client for 319 to 328 ms. At 4 and 5 ms,
a fourfold load on concentrated workers stalled one for 101 to 104 ms, so those use 2 ms.

## Copies

With the queue alone, the drain of 400 downloads still timed out at 13 s. A copy of 1.8 MB took 17 ms with a window above 1 MB, and 256 ms with one of
32 KiB, to which any scheduling delay of 2 ms shrank it. The window now shrinks only if every acknowledgement of 10 ms is late, and a copy sends for
300 µs instead of 32 KiB in each poll. With both the drain took 3.2 s. They were not measured apart.

## Relief

Concentration stays off ([worker-balancing.md](worker-balancing.md)), because it makes sudden loads worse. Relief has no such cost: a worker above 90% gives its
most expensive connections to one that stays below 85%. It uses the capacity model's loads, and the target's credit settles races.

## Handshakes

A handshake skips the queue. In 1 of 24 simulated crashes at peak, and none with FIFO, 67 clients with a timeout of 5 s got their refusal too late: a burst of starts
kept the forecast high for up to 4 s. It now uses 1.5 s of rates. With 2.25 s, 30 still timed out. [A shorter rate](handshake-storms.md) serves a few percent fewer beyond capacity.

## Results

Single real runs, of builds before the last changes of the policy. Steal was under 1.6 of 16 cores, and the generator's lag at most 24 ms.

| Case | Before | After |
|---|---|---|
| Players beside 400 downloads: largest delay before and during the drain | 382 and 935 ms | 22 and 32 ms |
| That drain | Timed out at 13 s | 3.2 s |
| Overload: players' largest delay; recovery | 5,942 ms; 7 s | 360 ms in the first second, then 133; under 300 ms within 1 s. [Later runs](cost-of-0.2.0.md) needed 5 to 6 s to reach 20 ms |
| Eight hot connections on four workers, with 88% load reported | Not repeated | 14 to 39 ms after the moves. One connection found no room in the drain until its traffic ended |
| The same while the workers got about a third of their cores | Not repeated | 5.9 s, and the drain was refused |

In the simulator, players beside twice the capacity wait up to 311 ms in the first round, against 2,411 ms with FIFO.

## Recovery

After a surge, players [waited for 5 s more](cost-of-0.2.0.md), which was [KB695](bugs/kb695-stale-datagrams-outlast-an-overload.md). The simulator could not show it, because it charges
for packets, and the cost here is in messages, of which a waiting client packs 26 into a packet. So the options ran in the worker's own test, with 100 µs for a message.
Players need 70% of the core, and 60 heavy clients 300%.

| Policy | Players' largest delay in the surge's last second and after it, ms | The heavy clients' last reply after the surge, s |
|---|---|---|
| As before | 45 | Over 2 |
| A turn is charged at least one packet | 50 | Over 2 |
| And a packet that has waited 1 s starts shedding | 34 | Over 2 |
| And the four late packets that are kept lose their datagrams | 28 | Over 2 |
| **And more are kept, while they cost as much as one whole packet** | 27 | 0.66 |
| The same, when the surge starts after the players | 262 | |
| **And the oldest turn pays for its overrun** | 22 to 32 | 0.26 to 0.55 |

We had expected the second row to be the fix. Dropping packets was the mistake: a loss is the right signal for a client that can slow down, but a game's client only queues.
The sixth row appeared once the test's clients had different phases. A packet's cost had grown 26-fold, and its estimate may grow by only half in a turn.

### The first round

The remaining stall is at the start, before any demand is known. A cell has the players' largest delay in ms, for seven mixes of 70 to 350 players and 60 to 200 heavy clients.

| Policy | Largest delays | Mean of those | Messages over 20 ms, mean |
|---|---|---|---|
| As before | 129, 103, 127, 96, 83, 208, 89 | 119 | 1,870 |
| A turn that was queued without a demand is queued again if that is heavy | 130, 132, 156, 95, 68, 152, 74 | 115 | 820 |
| New samples of the usual demand have no deduction | 142, 113, 160, 119, 83, 159, 96 | 125 | 2,200 |
| **Both** | 124, 59, 116, 55, 75, 105, 74 | 87 | 1,320 |

Neither helps the maximum alone. The first also sends back players that only look heavy: with two and four packets, the deduction of one standard deviation
makes their demands differ threefold. Without any deduction in the usual demand, players waited twice as long for the rest of the surge.

## The queue's own cost

A saturated worker spent about a tenth of its time on the queue: on cache misses for each packet's flow, and in the heap. That lowers its capacity when it has none to spare.
It now prefetches flows and packets, and turns with the usual demand bypass the heap, in the same order. These two were not timed apart, and [a gap to 0.1.1 remains](bugs/kb696-a-saturated-worker-serves-fewer-players.md).

## A uniform load

Turns give thousands of similar clients nothing that the order of arrival does not, and in a profile of a saturated worker the queue still had about 8% of the samples. [A patch](../experiments/uniform-load.patch)
starts the queue at 20 ms instead of 5, while bulk transfers and connections with over 0.5% each have less than half of the CPU time.

`bench --parts saturated-source` adds players until the worker is 93% busy. Two runs at a time shared a quiet machine of 32 vCPUs, whose host took at most 0.03 cores.

| Variant | Players | Their mean delay, ms |
|---|---|---|
| `0e361c63` | 3,178, 3,579, 3,654 | 8.9, 22, 202 |
| **The queue starts at 5 ms** | 3,272, 3,349, 2,993, 3,119 | 9.3, 8.3, 13, 21 |
| At 20 ms under a uniform load | 3,272, 3,064, 3,250, 3,369 | 14, 11, 6.4, 14 |
| No queue | 3,463 | 33 |
| At 5 ms, and a connection keeps its queue's buffer | 2,556 | 18 |

**It was not kept**: its gain is within the noise, and one drain of the saturated source missed both targets. The first two of its runs had a quarter in place of the half.
The reuse of buffers, of which we had expected most, showed no gain. In two further runs the host took 5 and 7 cores, and in one a step of the load was refused, which the benchmark now repeats.

| Hard case with the patch | Runs | Earlier runs |
|---|---|---|
| Overload: players' largest delay; recovery | 116, 235 ms; at once | 77 to 193 ms; at once |
| Handshake storm: failures; players' largest delay | 0; 22, 138 ms | 0; 67 to 268 ms |
| Downloads: that delay; safe to stop | 16 ms; 1.7 s | 12 to 17 ms; 1.3 to 1.8 s |
| Hot connections: the same | 3.6 ms; 0.6 s | 3 to 11 ms; 0.5 to 0.8 s |
| Saturated source: safe to stop; added stall | 2.3, 2.9, 2.2, **3.5** s; 27, 39, 0, **82** ms | At 5 ms, in the runs above: 2.9 to 3.1 s; up to 29 ms |

## A hot connection that fits no worker

In one of three quiet runs, the drain of eight hot connections timed out with one left. The target had the capacity, but divided among its workers, and arrivals may not change workers while
their source can recall them. So one connection of over a tenth of a core may now fill a worker to 95%, if no worker has room and the node has. An overloaded worker's relief may do the same.

## Real runs of those changes

`bench --parts overload,hot-connections`, three runs each on a quiet machine. The first two columns alternated. Steal was at most 0.1 cores, and the generator's lag at most 6 ms.

| | Before (`045c4155`) | `8940e563` | With the overrun and the first round |
|---|---|---|---|
| Recovery to 20 ms, s | 5.3, 5.0, 4.4 | 0, 0, 0 | 0, 0, 0 |
| Players' largest delay, ms | 209, 371, 239 | 217, 168, 410 | 187, 77, 193 |
| Their mean delay, ms | 27, 17, 16 | 6.5, 5.0, 4.2 | 5.7, 3.4, 5.3 |
| Hot connections: safe to stop, s | Timed out, 1.09, 0.58 | 0.79, 0.73, 0.77 | 0.77, 0.79, 0.52 |
| Their largest delay, ms | 6.9, 8.6, 67 | 5.0, 12, 5.7 | 3.3, 11, 3.6 |

On `8940e563`, the saturated source was safe to stop after 2.6, 2.9 and 1.9 s, and the downloads after 1.8, 1.4 and 1.3 s. The later build took 2.0, 2.1 and 2.8 s for the first, and `0e361c63` 7.6, 8.0 and 9.2 s.

While the host took 7 of 32 cores, the hot connections waited up to 1.1 s, and their drain timed out with 4 left.

## Not done

Downloads do not move between workers, because their snapshots exceed 32 KiB. Identical clients that all surge get round robin, and no shedding below the memory limits.

## The thresholds in 0.2.0

A node with under 40% spare, or of its connection limit left, gets a share in proportion to what it has spare. A worker gives handshakes all of its idle time, or a twentieth
if it has none. An overloaded worker starts none, unless over half of its load is uploads.

A handshake that cannot start at once answers a Retry and waits, for up to 9 s, or 2 s if the queue has lasted longer than that. Addresses with 1,000
connections go last. If the rate of the last 1.5 s shows that it would start too late, it goes to another node once, or gets CONNECTION_REFUSED.

### Overload

A worker that is 5 ms behind reads its packets into a queue for each connection, and serves those in turns.

| State | Rule |
|---|---|
| Behind | Round robin. Downloads and uploads get what other connections and handoffs leave, and at least a fifth of the time |
| The backlog still grows after 60 ms | A connection that asks for over 1.6 times the usual CPU time skips rounds. Such connections keep an eighth of the time, and more as they wait |
| It still grows after 1 s, or they wait that long | They lose datagrams that have waited 250 ms, and whole packets unless the application is most of their cost |

Other queued packets follow their connection through a handoff. A connection queues up to 4 MiB, and only its equal share once all have 16 MiB.
A worker that gets under a third of its core serves packets in the order of arrival.
