# Batches without timed waits

## Problem

Workers waited up to 400 µs, and routers up to 300 µs, so that each wake-up served a batch. That put the median delay 0.2 to 1.0 ms
above quinn's. And with 32 workers at half of the reference load, `relay` mode used more CPU time than quinn.

Figures are µs for a message, with the router and the receive softirq, from `bench --veth` on 32 EPYC vCPUs. **Each is one run**, and
repeated runs of one server differ by up to 15%. Series A used [one patch](../experiments/wake-ups/waits-and-spinning.patch) on a
slower host, and series B [another](../experiments/wake-ups/each-change.patch).

A saturated worker, whose batches are full, takes 9.7 µs on loopback. Everything above that is wake-ups and the cold caches after them.

## Each change by itself

| Change | Series, server | Without | With | |
|---|---|---|---|---|
| No wait in the node | A, `standalone:8` | 23.7; p50 1.14 ms | 27.6; 0.70 | Kept |
| | A, `standalone:32` at half load | 39.3; 0.80 | 66.3; 0.61 | |
| A wait of 150 µs instead of none | A, `standalone:8` | 27.6; 0.70 | 25.4; 0.91 | Dropped: above quinn's delay for 8% |
| A timer that stays armed, in place of the wait's timeout | A, `standalone:8` | 27.6 | 27.7 | No gain alone |
| That timer with 1 ms of slack | A, `standalone:8` | 27.6 | 26.1 | Kept |
| | A, `standalone:32` | 66.3 | 55.0 | |
| Workers on 5 cores, fixed | A, `standalone:32` | 66.3; 0.61 | 36.6; 0.70 | |
| The same with slack and `SCHED_BATCH` | | 36.6; 0.70 | 34.7; 0.63 | `SCHED_BATCH` dropped: a worker would wait for a foreign thread's whole slice |
| Cores by the workers' run queue delay | B, `standalone:32` | 53.7; 0.59 | 40.0; 0.62 | Kept |
| The router uses only the workers that it needs | B, `relay:32:32` | 99.5; 0.85 | 66.0; 0.88 | Kept |
| No wait in the router or the node | A, `relay:4` | 26.1; 1.97 | 29.8; 1.02 | Kept |

| Together, series B | quinn | `8a0f9d9` | Now |
|---|---|---|---|
| `standalone:8` | 49.3; 0.76 | 18.5; 0.93 | 25.5; 0.66 |
| `direct:7:3` | | 21.9; 1.22 | 25.3; 0.80 |
| `relay:4` | | 25.0; 1.72 | 27.2; 0.96 |
| `standalone:32`, half load | 74.0; 0.63 | 35.7; 0.78 | 40.0; 0.62 |
| `relay:32:32`, half load | | 82.2; 1.36 | 66.0; 0.88 |

So the waits were worth 9 to 38% of the CPU time at a fixed thread count. We gave that up, because it is time that the cores had to
spare: near saturation batches come from backlog either way, and spare capacity is what a drain needs.

## The misses

**2.5 times less than quinn without privileges, at quinn's delay.** We reach 1.9 on the reference workload, and 2.4 to 2.6 on three others
without a router. The attempts were the timer, the shorter wait, and fewer workers. `standalone:6` took 23.0 µs in series A, but it
was saturated while the clients connected, and 7 of them timed out.

**`relay` with 32 workers** is only 1.1 times better than quinn. A packet wakes three threads, and the router cannot pack packets for
different workers into one datagram. We tried the router's concentration, the node's packing (71.3 against 95.4 in series A), and
keeping the node's wait (66.4, at a median of 1.17 ms).

## Sleeping only when there is no input

The regression against `8a0f9d9` was profiled with 5,000 connections on `fast-standalone:2`, in µs for a message:

| Term | µs | |
|---|---|---|
| User code | 3.6 | 0.7 of it waits for prefetches. It is 6 to 7 at full size, where the load generator shares the caches |
| `AF_XDP` and socket sends | 1.7 | |
| Delivery to the clients | 3.1 | Only on veth |
| Receive softirq and the program | 1.3 | |
| **Floor without wake-ups** | **9.7** | About 13 at full size |
| Waking the worker, on the sender's core | 1.9 | One write to the interrupt controller |
| `ppoll` and the context switch | 1.9 | |

The old waits had a fixed period, so a packet waited for the period and then for a whole batch. A thread that works until its queue is
empty and then sleeps for `V` adds only `V / 2` on average, and at utilization `u` sleeps once in `V / (1 - u)`.
[A patch](../experiments/wake-ups/moderation.patch) selects the variants. Each cell is one run on an idle machine, with µs and the median
delay. quinn took 45.4 (0.80 ms) with 14 threads, and 50.0 (0.82) and 50.9 (1.07) with 16.

| Variant | `fast-standalone:6` | `standalone:8` | `direct:7:3` | `relay:4:8` |
|---|---|---|---|---|
| Woken by each packet | 18.6; 0.68 | 27.1; 0.70 | 25.5; 0.89 | 33.6; 0.96 |
| The node sleeps 100 µs | 16.8; 0.68 | | | |
| 200 µs | 15.8; 0.76 | 22.2; 0.73 | 24.6; 0.90 | 28.3; 1.21 |
| 300 µs | 14.9; 0.79 | | | |
| 400 µs | 14.8; 0.87 | | | |
| Only the router sleeps, 200 µs | | | | 32.8; 1.00 |
| **Both sleep, 200 µs** | | | 23.9; 0.87 | 26.3; 1.25 |
| A fixed period of 300 µs | 15.5; 0.84 | | | |
| A sleep of 200 µs after every batch | | 21.8; 18.7 | 23.3; 1.75 | 27.0; 1.98 |
| A sleep after a small batch too | 15.2; 0.84 | 21.1; 0.75 | | |
| Sends after each 900 bytes of input, 300 µs | 15.1; 0.83 | | | |
| One worker fewer, 300 µs | 13.8; 0.81 | | | |

On `zipf` at half utilization, 100 µs gave 0.57 ms and 200 µs 0.61, against quinn's 0.59. So the sleep follows the utilization, from 120 to
320 µs. We had expected larger batches to pay in `relay` mode. They only added delay.

The gain with a router did not repeat: three later runs on another host gave 25.2 µs for `direct` and 29.9 for `relay`, where `eb107de`
had 25.3 and 27.2. `relay`'s median delay rose from 0.96 to 1.29 ms.

## A worker for each core

One run each, with 7,500 connections. quinn took 76.3 µs with 32 threads, and 47.6 with 8.

| Variant | `standalone:32` | `direct:32:32` | `relay:32:32` |
|---|---|---|---|
| Workers packed on few cores | 38.8 | 50.2 | 67.6 |
| Sleeps of 300 µs | 39.1 | | |
| Sleeps that end together, so that workers share a timer interrupt | 38.3 | 46.9 | 64.6 |
| 5, 5 and 4 workers instead, with sleeps | 21.4 | 23.4 | 31.7 |

Only fewer workers help, because a worker that runs once for each packet finds its own state cold. Placing new connections on few
workers cannot be undone when they become busy. Groups already move connections between a node's workers, so `handoff.balance_workers` uses
that in both directions. On a busy machine it gave 25.0 µs for `direct:32:32` and 15.9 for `fast-standalone:32`. `relay:32:32` took 59.8,
when the first workers all sent to the first router worker, and 54.6 when each used all of them, against 31.2 for `relay:4:32`.

It was off by default until [it could react to a sudden load](worker-balancing.md). When each packet's cost quadrupled at once in the simulator, clients stalled 174 ms before their connections had spread.
Reacting to the first saturated sample left 171 ms. The cores that it saves are idle anyway, and stall comes first. Two drains of 7,500 connections
from a concentrated node of 32 workers were safe to stop after 0.60 and 0.62 s, and lost nothing.

## Not built

| Idea | Why not |
|---|---|
| Run several workers on one thread | An `Application` need not be `Send` |
| Steer a router's clients with a `SO_REUSEPORT` program | Its indexes cover the sockets of every router on the machine. An inactive worker closes its socket instead |
| Spin before sleeping (in the first patch, not timed) | At 16 µs between packets and about 12 µs for a wake-up, it costs what it saves (calculated) |
