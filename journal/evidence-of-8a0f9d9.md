# Evidence of release 8a0f9d9

These runs are of the commits that led to release `8a0f9d9`. They are no evidence for later code, and their targets are those of that
release. [docs/performance.md](../docs/performance.md) has the current figures.

## Fault campaign

Each trial ran once, on commit `2648e77` on one machine, and on `69ed669` on separate ones. All 822 passed.

| setting | connections on the source | trials | failed | handoffs | packets decrypted | longest timed stall |
|---|---|---|---|---|---|---|
| One machine | 15,000 | 25 | 0 | 374,045 | 21.6 million | 51 ms |
| One machine | 400 | 592 | 0 | 223,769 | 44.4 million | 74 ms |
| One machine, gateway | 400 | 46 | 0 | 18,169 | 2.8 million | 169 ms |
| Separate machines | 5,000 | 12 | 0 | 55,722 | 7.1 million | 134 ms |
| Separate machines | 600 | 147 | 0 | 75,545 | 59.9 million | 278 ms |

The one machine is a 32-core Intel Xeon virtual machine. These commands run those trials, in about 15 minutes:

```sh
for scenarios in starved-target,slow-peer-link,lossy-peer-link,target-killed \
    backed-up-queue,router-killed,target-terminated source-paused,source-killed,peer-link-cut \
    target-fails-before-ready,target-paused,node-isolated routing-lag,simultaneous-drains,random-faults; do
    quic-handoff chaos --connections 15000 --rate-scale 0.15 --seed 3 --trials 5 --scenario $scenarios
done
for seed in 0 100 200 300; do quic-handoff chaos --jobs 12 --seed $seed; done
quic-handoff chaos --gateway --trials 46 --jobs 12
```

Each [site on separate machines](../tools/chaos/README.md#separate-machines) had 6 or 8 virtual machines of 2 to 8 cores, on a
tunnelled network with a 1,500-byte MTU and a round trip of about 3 ms. Their speeds vary. The trials at 600 connections cover
every variant but `connector-paused`, and those at 5,000 use `--rate-scale 0.15`.

The model check runs the production state machines on 3 nodes, with restarts and with lost, repeated and reordered
messages. Its largest bound has 9,877,482 states. It finds no second sender, no reused packet number, and no connection
lost without a fault. [simulation.md](../tools/simulator/README.md) covers the simulated faults, and the deliberate bugs that show that
the checks can fail.

## Independent check

[`audit/`](../tests/audit/README.md) checks the promises again, with other clients, workloads and faults, and its own decryption
and judge. A model that wrote none of the product built it. It records what quinn clients send and receive while members
are drained, killed, paused, cut off and restarted. Only a crash excuses the loss of an established connection. Its README
lists each promise, its check and the plans.

**None of these 22 runs violated a promise.** Each ran once, with a seed that was chosen beforehand. The runs on separate
machines used an earlier commit, which has no snapshot format 2.

| machines | commit | plan | runs | connections | drains | faults | handoffs | packets decrypted | lost in crashes | slowest timed echo |
|---|---|---|---|---|---|---|---|---|---|---|
| One | `c10d9b6` | The commands, without faults | 1 | 15,000 | 15 and a rollout | 0 | at least 126,387 | no capture | 0 | 34 ms |
| One | `c10d9b6` | `random` | 5 | 43,821 | 190 | 101 | 138,429 | 12.0 million | 5,799 | 39 ms |
| One | `c10d9b6` | `repeated-outages` | 1 | 9,522 | 18 | 12 | 16,391 | 2.7 million | 0 | 11 ms |
| One | `c10d9b6` | `maintenance` | 3 | 12,565 | 32 | 33 | 25,567 | 4.0 million | 0 | 41 ms |
| Separate | `6730f8a` | `random` | 3 | 19,800 | 115 | 61 | 62,218 | 5.1 million | 4,760 | 135 ms |
| Separate | `6730f8a` | `repeated-outages` | 7 | 55,685 | 114 | 84 | 75,617 | 14.1 million | 0 | 95 ms |
| Separate | `6730f8a` | `maintenance` | 2 | 20,282 | 43 | 36 | 46,342 | 5.4 million | 0 | 165 ms |

On `c10d9b6`, the clients verified 8.1 million echoes, of which 4.0 million were timed, and the replies to 2.3 million DATAGRAM
frames. Of the lost connections, 66 were in a handoff and the others died with their owner. Two handshakes failed during outages.
The longest drain of 15,000 connections took 1.2 s. One `random` run mixed that commit with the previous release, `018e1d6`:
10,079 handoffs went to the older release from the newer, and 9,540 the other way.

These commands repeat the runs on one machine, a virtual machine with 32 Intel Xeon cores. `$PREVIOUS` is a build of `018e1d6`.
Steal time was 4.3% of the machine's CPU time during the first command, and 1.5% during the second.

```sh
audit/run target/release/quic-handoff full 23
audit/run-faults /tmp/mixed --binary $PREVIOUS --binary target/release/quic-handoff --load large --seed 164
```

Each site on [separate machines](../tests/audit/README.md#separate-machines) had six virtual machines of 4 cores, in `relay` mode,
with a 2 ms round trip. A machine with over 10% steal time was replaced first. There, only the DATAGRAM frames of surviving
connections were checked.

| plan | seeds with `--load large` | with `--load large-gateway` |
|---|---|---|
| `random` | 104, 105 | 106 |
| `repeated-outages` | 10, 11, 13, 21, 101, 102 | 107 |
| `maintenance` | 41, 103 | |

## Simulation

Seeds 0 to 99,999 show no violation, and neither do seeds 0 to 19,999 with the gateway. The 100,000
cover 557,000 connections and 398,000 changes of owner, and inject each of 33 kinds of fault or race at least 20 times at
each step. They take about a minute in a release build on a 32-core AMD EPYC virtual machine.

## Drain on one machine

```sh
quic-handoff bench --parts drain,no-drain --repeats 20 --plot drain.svg
```

The tables of this section are of `69ed669`, `8204447` and `c10d9b6`, which moved connections over a fixed 600 ms.

Clients and servers share 32 vCPUs in `relay` mode. Each thread is pinned to its own core: 4 for the source, 2 for each
peer, 7 for the router and 15 for the clients. `bench` and `demo` divide the cores like this when threads would otherwise outnumber
them and each process can get its share. An option that sets a thread count turns that off.

The Intel Xeon machine was quiet, and no server thread was over 53% busy. The AMD EPYC machine needs about 2.5 times the CPU time
for a message, and its host took time away. Each column has 20 runs, with `--seed 201` on the Xeon.

| Figure | Xeon, drain | Xeon, no drain | EPYC, drain | EPYC, no drain | Target |
|---|---|---|---|---|---|
| Connections lost, wrong bytes, datagrams lost | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0: met |
| All moved, s | 0.60 | | 0.60 (0.60-0.61) | | 1: met |
| Safe to stop, s | 1.12 (1.12-1.13) | | 1.13 (1.13-4.5) | | 2: missed once on EPYC |
| Freeze time p50, ms | 0.6 (0.5-0.7) | | 0.9 (0.8-1.3) | | |
| Freeze time p99.9, ms | 1.1 (0.8-1.7) | | 2.0 (1.6-8.3) | | 5: missed twice on EPYC |
| Freeze time max, ms | 1.6 (1.0-2.0) | | 2.7 (2.2-11.5) | | 20: met |
| Largest stall of the source's clients in a run, ms | 7.7 (5.5-13.5) | 6.7 (5.1-9.9) | 13 (5-90) | 13 (4-66) | |
| Their pooled stall: p50, p99.9, max, ms | 1.8, 8.8, 13.5 | 1.8, 7.6, 9.9 | 2.5, 67, 90 | 2.5, 65, 66 | 5 more: met. 20 more: missed on EPYC |
| Stall of the peers' clients | 1.9, 28, 85 | 1.8, 28, 85 | 2.7, 66, 73 | 2.6, 62, 63 | 5 and 20 more: met |
| Stall of the source's clients that inject loss | 1.9, 311, 518 | 1.9, 307, 608 | 3.3, 324, 481 | 4.7, 309, 797 | |
| Largest stall of the peers' clients that inject loss, s | 16 | 15 | 17 | 17 | |
| The generator's own lag, p99.9 and max, ms | 0.4, 9.3 | 0.4, 6.7 | 4.0, 79 | 7.7, 32 | |
| Median snapshot, bytes | 891 (887-895) | | 895 (883-903) | | 1,000: met |
| CPU for a handoff, µs (three runs of `--parts handoff-cpu`) | 48 (41-48) | | 91 (91-96) | | 50: missed on EPYC |

The 15 to 17 s are probably the busiest lobby client with loss, which asks for about 9 Mbit/s: more than congestion control allows on
its path. On the Xeon, two seeds give the peers' clients their 28 and 85 ms, both with and without a drain.

![Delay over time in the Xeon's median drain, and in the same run without a drain](../docs/drain.svg)

One or two runs decide each pooled tail on EPYC, and `bench` samples every thread to show why. Of the 40 runs, 15 stalled 20 ms or more:

| Cause | Drains: stall, ms | Without a drain |
|---|---|---|
| The load generator was late, by 11 to 54 ms | 20, 26, 31, 36, 39, 90 | 22, 24, 25, 34, 49 |
| The host took 50 ms from one core at a time | 77 | 57, 65 |
| One worker of the source was runnable for a whole 100 ms sample | | 65 |

The table of `bench` shows the peak utilization and stolen time, and `--json` has every sample under `utilization`.

- The CPU time of a handoff includes the exchange of new connection IDs, and the wake-ups of 10 otherwise idle workers.

[The journal](drain-stall.md) has the profiles and what was tried for each miss.

In these variants, on EPYC, traffic ran for 2 s after the kill. No drain lost a connection but the killed target's.

| Variant | Runs | All moved, s | Safe to stop, s | Freeze p99.9, ms | Largest stall, ms |
|---|---|---|---|---|---|
| `--parts single-peer` | 3 | 0.60 | 1.13 | 1.8-2.4 | 4-8 |
| `--direct` | 3 | 0.61 | 1.13 | 2.0-5.2 | 6-11 |
| `--connections 30000 --rate-scale 0.5` | 6 | 0.60-0.63 | 1.13-1.15 | 1.9-2.4 | 7-33 |
| `--connections 100000 --workload mostly-idle` | 3 | 1.28 | 1.80 | 1.7-2.0 | 5-7 |
| `--parts kill-target`, stall of connections that end on another target | 3 | 0.61 | 1.7-7.2 | 1.9-2.2 | 13 |
| `--parts pause-target`, the same | 3 | 0.61 | 1.4-1.5 | 1.9-2.0 | 11 |

- At 30,000 connections the busiest threads of the source and the router peak at 89 to 97%. A slower host saturates them: such
  drains stalled up to 187 ms, and one of `88adf60` stalled 511 ms, which breaks the 300 ms promise. [Size](../docs/performance.md#sizing) a site with more room.
- A batch that is in doubt when its target pauses waits for the whole pause. If the target dies, the source keeps that batch for the
  clients' idle timeout, which probably explains the 7.2 s.
- Clients that reconnect to quinn instead (`--parts reconnect`, three runs) lose their state, and stall 401 ms at the median and 651 ms
  at most.

## One thread

These are three runs of commit `8204447` on loopback.

```sh
quic-handoff bench --parts handshakes,bulk,long-path --duration 2s --connections 10000 \
    --servers quinn,quinn-ack-frequency,relay:1:1,direct:1:1
```

| Figure | quinn | `direct` | `relay` |
|---|---|---|---|
| Handshakes a second | 3,130 (3,000-3,260) | 6,000 (5,990-6,560) | 6,970 (6,570-7,180) |
| Bulk goodput, Gbit/s | 5.1 (4.8-5.5) | 8.8 (8.3-8.9) | 6.8 (6.3-7.0) |
| One download at 200 Mbit/s and 150 ms, Mbit/s | 189 (188-189) | 195 | 195 |

The router has a further thread. Bulk transfer uses 1.0 cores with quinn, 1.3 in `direct` mode and 1.8 in `relay` mode.

## Flood test

[tests/README.md](../tests/README.md#flood-test) describes the test. These are the ranges of three runs, with every process on one idle 32-core AMD EPYC virtual machine.

| Figure | Under the flood | Promise |
|---|---|---|
| Connections lost, wrong bytes, datagrams lost | 0 | 0 |
| Last connection moved after | 0.51 to 0.59 s | 10 s |
| Median stall of the drained node's clients without injected loss | 19 to 47 ms | |
| Their largest stall | 68 to 116 ms | 300 ms |
| Largest stall of the peers' clients | 40 to 74 ms | 300 ms |
| Largest stall of its clients with injected loss | 374 to 569 ms | |
| Memory growth of the router and the three peers together | 417 to 423 MB | |

The test fills the machine, so it needs a quiet host. It failed with a stall of 323 ms on one that took a core away.
