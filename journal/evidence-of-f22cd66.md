# Figures up to `f22cd66`

These ran on an older AMD EPYC processor than [the current figures](../docs/performance.md), whose method they share.

## Drain

### Reference, peak and full site

```sh
quic-handoff bench --parts drain,no-drain,peak,peak-no-drain --capacity 7312 --duration 1s
```

Commits `1802c3f` and `8a0f9d9` ran alternately on a quiet machine with 32 AMD EPYC vCPUs, with each thread pinned to a core and traffic for 1 s
after the kill. In the peak run, four nodes of one worker carry 70%, 85%, 65% and 35% of their measured capacity. A cell has each run. None
lost a connection or a datagram, or had a wrong byte.

| Run | Figure | This release | Without a drain | `8a0f9d9` |
|---|---|---|---|---|
| Reference | Safe to stop, s | 0.84, 0.72, 0.69 | | 1.13, 1.13, 1.13 |
| | Largest freeze, ms | 2.7, 2.5, 8.9 | | 7.4, 2.7, 3.1 |
| | Stall p99.9, ms | 14.8, 7.9, 10.8 | 9.3, 3.3, 14.9 | 34.6, 11.3, 11.9 |
| | Largest stall, ms | 15.3, 8.1, 11.9 | 10.0, 3.6, 15.4 | 36.8, 11.6, 13.7 |
| | The generator's largest lag, ms | 9.3, 5.3, 6.4 | 6.2, 2.9, 8.7 | 22.9, 9.9, 7.6 |
| Peak | Safe to stop, s | 1.30, 0.88, 1.18, 1.39 | | 1.25, 1.13, 1.14 |
| | Largest freeze, ms | 2.3, 3.1, 3.2, 2.9 | | 4.4, 2.9, 2.4 |
| | Largest stall of any node's clients, ms | 12.4, 8.6, 8.3, 10.0 | 44.9, 34.4 | 129, 10.3, 8.3 |

`--parts full-site` was refused after 0.5 s with nothing moved, and `--parts handoff-cpu` took 113 and 125 µs, in two runs each of
[slightly earlier builds](drain-pace.md).

### Separate machines

[This script](../experiments/separate-machines/run) ran `11876a8` in `relay` mode on nine machines of 4 to 8 cores: four nodes, and five load
generators with a router each. Their network was a userspace tunnel with a 2 ms round trip. Hosts took up to 70% of a machine's CPU time, and
processors differ, so **these machines cannot show the stall targets**. No run lost a connection or had a wrong byte.

| Run | MTU | Safe to stop, s | Largest freeze, ms | Largest stall, ms | Without a drain | Datagrams lost |
|---|---|---|---|---|---|---|
| Reference, full rate | 9,000 | 1.13, 1.68, 1.32 | 31, 101, 34 | 241, **424**, 169 | 82, 39 | 0, **383**, 0 |
| Peak, full rate | 9,000 | 1.25, 1.46, 1.17 | 26, 49, 27 | 38, 183, 118 | 42, 155 | 0 |
| Reference, 10%, 20% and 35% of the rate | 1,500 | 1.42, 1.65, 1.19 | 41, 85, 34 | 244, 104, 274 | 327 at 35% | 0 |
| Reference, 60% of the rate | 1,500 | 2.31 | 51 | 167 | | **406** |

The peak run has the connection counts of the run above, at which the busiest peer reported a load of 56 to 65%.

### On the fast path

`bench --parts drain --veth --direct --fast-path` drains on [the fast path](../docs/data-path.md#the-fast-path). In one reference run of `a7cc146` on a busy
machine, the node was safe to stop after 0.61 s, with a largest freeze of 4.8 ms and stall of 13.6 ms. Nothing was lost.

### Handshakes, and slow and long links

```sh
quic-handoff bench --veth --parts open-handshakes,distant-peers,downloads --background-connections 0 --duration 1s   # needs root
```

These ran on the quiet machine, at the full rate, and lost nothing. The first two rows are of `1802c3f`, the first on loopback. The downloads are of two
slightly earlier builds, and the second had 5,000 lobby connections on each peer. The journal has comparisons with `8a0f9d9`
([handshakes](moving-handshakes.md#results), [links](large-snapshots.md#against-8a0f9d9)).

| Run | Safe to stop, s | Median and largest freeze, ms | Largest stall, ms | The generator's largest lag, ms |
|---|---|---|---|---|
| 15,000 connections, and 1,000 handshakes a second | 0.81, 0.82, 0.91 | 1.1; 3.1, 2.1, 4.0 | 10.7, 10.8, 10.3 | 8.5, 5.9, 4.0 |
| 15,000, with 30 ms and 0.1% loss between the nodes | 1.83, 2.10, 2.23 | 62; 68, 93, 77 | 69, 95, 82 | 5.0, 27, 22 |
| 5,000 with downloads, on 1 Gbit/s links | 0.67, 0.62 | 3.8; 7.5, 6.8 | 10.7, 10.6; 7.0 without a drain | 9.2, 1.5 |

One [large connection](../docs/large-connections.md) on loopback, as the median and range of five runs of
`cargo test --release -p quic-handoff --test node large_connections -- --nocapture --test-threads 1`:

| Connection | Freeze, ms |
|---|---|
| 5,000 streams with unread bytes | 6.7 (4.5-9.6) |
| 4 MiB of changing application state | 5.8 (4.5-7.3) |
| 32 MiB of it | 39 (34-43) |
| The same with `save_pages` | 1.3 (1.2-1.9) |

## Crash

```sh
quic-handoff bench --parts crash,no-crash --capacity 7300 --duration 4s   # and --site-nodes 400
```

The source of the peak run, with 5,022 connections, gets SIGKILL and is restarted at once. Its clients reconnect when they are
[reset](../docs/crashes.md). These are the maxima over connections of 15 Hz or more without loss, in alternating runs on 32 quiet AMD EPYC vCPUs:

| | `75f23e5` | `5c69738` | `75f23e5`, 400 nodes |
|---|---|---|---|
| Told, s after the kill | 0.82, 0.81, 0.81 | 1.08, 1.08, 1.09 | 1.9 |
| Served again, s | 0.98, 1.30, 1.24 | 2.16, 1.70, 1.57 | 3.2 |
| Other clients' stall, ms | 12, 14, 27 | 72, 61, 76 | 4,049 |
| The same without a crash | 7, 6, 10 | | |
| Lookups | 39, 17, 15 | 6, 3, 7 | 0 |

With 400 processes, the reconnected clients spread out until every packet wakes a process. The nodes then use 15 cores instead of 2.7,
which saturates the machine. That run also had [steeper handshake weights](../experiments/handshake-weights.patch). Clients of `8a0f9d9` wait for their idle timeout.

## Steady state

The comparison is with a server on the `quinn` crate that speaks the same [probe protocol](../docs/probe-protocol.md). It has one endpoint
and one single-threaded runtime for each thread, `SO_REUSEPORT` steered by connection ID, mimalloc and LTO. It uses the
ACK frequency extension where that gives it a better figure. Servers run alternately, and clients verify every byte.

The tables are of commit `a7cc146`, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Each server has a network namespace
and a veth pair to the clients' bridge, with an MTU of 1,500. Clients and servers have 16 cores each. **CPU** is the time for a
message in the server, its router and the softirq that receives its packets.

```sh
quic-handoff bench --parts steady --veth --duration 2s --generator-threads 14 --servers \
    quinn-ack-frequency:14,standalone:7,direct:7:3,relay:4:8,fast-standalone:5,fast-direct:6:2
```

A server is `KIND:THREADS:ROUTER_THREADS`. `standalone` is a `direct` node without a router, as behind ECMP, and `fast-` is
[the fast path](../docs/data-path.md#the-fast-path). The [reference workload](../docs/workloads.md) has 15,000 connections and 311,000 messages a
second. These are the median and range of three runs:

| Server | CPU, µs | Of which router | Times less than quinn | Delay p50, ms | Delay p99.9, ms |
|---|---|---|---|---|---|
| quinn | 44.7 (44.2-47.1) | | | 0.78 (0.76-1.38) | 205 (32-229) |
| `standalone` | 20.9 (18.7-21.6) | | 2.1 | 0.81 (0.69-0.84) | 6.7 (1.5-45) |
| `direct` | 25.2 (21.5-26.4) | 4.3 | 1.8 | 0.91 (0.81-0.96) | 3.1 (2.1-5.5) |
| `relay` | 29.9 (26.7-31.5) | 17.9 | 1.5 | 1.29 (1.06-1.29) | 7.6 (4.4-10) |
| `fast-standalone` | 13.3 (13.0-15.2) | | **3.4** | 0.70 (0.69-0.83) | 1.7 (1.5-12) |
| `fast-direct` | 16.2 (15.9-18.2) | in the kernel | 2.8 | 0.68 (0.66-0.73) | 1.6 (1.4-2.4) |

- **The CPU targets are missed.** quinn is near saturation with 14 threads. With 16 it took 50 to 51 µs, with a p99.9 of 3 and 27 ms.
- Release `8a0f9d9` waited up to 400 µs for batches. In one earlier run each it took less CPU time, 18.5, 21.9 and 25.0 µs as `standalone`,
  `direct` and `relay`, with median delays of 0.93, 1.22 and 1.72 ms. [The journal](wake-ups.md) has that trade.
- At `eb107de`, a connection took 8.1 kB in every mode, and 51.6 kB in quinn.
- **What veth cannot show.** A sender's CPU also runs the switch and the receiver's stack. That is 4 to 7 µs of every row, and without
  it `fast-standalone` uses 4.1 times less than quinn. There is no DMA, zero-copy, interrupt coalescing or RSS, and a wake-up in a
  virtual machine costs several times what it does on metal. All clients have one IP address.

### Other workloads

One run each, with 10,000 connections. A cell has the CPU time in µs, and the delay's p50 and p99.9 in ms. `zipf` was also used to
choose the length of a thread's sleep.

| `--workload` | `quinn-ack-frequency:8` | `direct:4:2` | `fast-standalone:3` |
|---|---|---|---|
| `zipf` | 44.0; 0.60, 1.2 | 23.2; 0.73, 1.5 | 12.6; 0.60, 1.0 |
| `churn` | 47.5; 0.64, 2.3 | 24.5; 0.88, 1.9 | 14.9; 0.66, 1.8 |
| `stream-per-message` | 36.5; 0.63, 3.8 | 19.2; 0.88, 2.2 | 10.5; 0.62, 1.2 |

With 32 threads in every process, as a large machine has by default, and 7,500 connections of the reference workload (one run each):

| [`handoff.balance_workers`](../docs/data-path.md#workers-and-cores) | quinn | `direct` | `relay` | `fast-standalone` |
|---|---|---|---|---|
| Off, the default, at `029f400` | 76.3; 0.63, 1.3 | 50.2; 0.78, 3.2 | 67.6; 0.85, 4.9 | |
| On (`--balance-workers`) | 70.7; 0.62, 2.4 | 29.8; 0.78, 2.0 | 42.5; 0.94, 3.0 | 17.8; 0.59, 1.2 |

With one server thread, in one run of `--parts handshakes,bulk --connections 4000 --duration 1s`:

| Server | quinn | `standalone` | `direct` | `relay` |
|---|---|---|---|---|
| Handshakes a second | 2,623 | 5,875 | 5,608 | 6,762 |
| Bulk goodput, Gbit/s (cores) | 4.7 (1.0) | 7.7 (1.0) | 7.1 (1.3) | 5.6 (2.1) |

### Scale

`--parts scale --duration 1s` searches for the most messages a second within a p99.9 delay of 5 ms. These are **lower bounds** from one search of five
trials each, in which one late trial caps the result. Up to 4 threads, the searches ran side by side on separate cores. An asterisk marks a late load generator.

| Threads | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| quinn | 25,000 | 41,000 | 87,000* | 183,000 | 222,000 |
| `fast-standalone` | 78,000 | 78,000* | 63,000 | 480,000* | 455,000* |

## Rooms

```sh
quic-handoff bench --workload rooms --parts drain,no-drain
quic-handoff bench --workload rooms --parts steady --veth --duration 2s --generator-threads 15 \
    --servers quinn-ack-frequency:16,standalone:10,fast-standalone:8
```

15,000 members in [rooms](../docs/rooms.md) of 2 to 100, and one of 1,000, get 700,000 messages a second, and join and leave throughout. Each peer has
15,000 members who only chat. These are three runs of `982c3eb` on 32 AMD EPYC vCPUs. The router's busiest thread is saturated at times, with or without a drain.

| Figure | Seed 2 | Seed 3 | Seed 1, while the host withheld 4 cores on average |
|---|---|---|---|
| Safe to stop, s | 0.60 | 0.60 | 7.7 |
| Connections lost, wrong bytes, voice frames lost | 0, 0, 0 | 0, 0, 0 | 0, 0, 51,876 |
| Freeze, median and maximum, ms | 2.5, 24 | 2.5, 16 | 6.7, 85 |
| Stall, p99.9 and maximum, ms | 30, 30 | 23, 23 | 2,638, 2,741 |
| The same without a drain | 9.0, 13 | 9.2, 10 | 90, 92 |

| Server | CPU for a message, µs | Memory for a connection, kB | Delay p50, ms | Delay p99.9, ms |
|---|---|---|---|---|
| quinn | 22.1 (20.2-22.7) | 53.4 | 1.4 (1.2-2.3) | 17 (15-21) |
| `standalone` | 12.2 (11.8-12.4) | 10.1 | 1.9 (1.8-2.2) | 16 (15-18) |
| `fast-standalone` | 7.5 (7.3-7.6) | 9.5 | 0.95 (0.93-0.96) | 8.9 (7.2-10) |

## Gateway

```sh
quic-handoff bench --parts gateway,upgrade,upgrade-one-node --duration 1s --generator-threads 9 --router-workers 5 --workers 5
```

This is the reference workload without its ticks: 15,000 connections and 311,000 messages a second, behind a connector with 8 workers.
The peers start empty. Each cell has three runs of `6486f64` on 32 AMD EPYC vCPUs, of which clients, site and backend use 25, and 29 in a drain.
No run lost a connection or a datagram, or had a wrong byte.

| Figure | In the node | Through the gateway |
|---|---|---|
| CPU for a message, node + connector, µs | 9.0, 8.5, 8.5 | 10.8 + 18.6, 10.9 + 18.3, 10.5 + 17.5 |
| Median delay, ms | 1.2, 1.1, 1.0 | 5.1, 4.8, 4.2 |
| Largest stall without a drain, ms | 24, 9, 10 | 29, 21, 16 |
| Largest stall in a drain (and generator lag), ms | | 234 (64), 210 (81), 172 (73) |
| The same without the thread options | | **435** (89), **303** (31), 158 (35) |

Most of the connector's time is in the kernel, on the backend's sockets ([journal](gateway-speed.md)).

## Upgrades in place

| Replaced under that load, with the router and the connector | Largest stall, ms | Without upgrades |
|---|---|---|
| Four nodes | 74, 161, 93 | 45, 24, 47 |
| An only node, twice | 170, 122, 102 | 42, 32, 45 |
