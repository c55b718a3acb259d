# What the new control plane and replication cost and gain

A saturated source drains in 1.8 to 3.4 s instead of 8.2 to 9.2 s, but its players wait longer before the drain. The reference drain is faster and still misses 0.6 s.
With replication, the reference load did not finish connecting, and half of it misses both failover targets.

## Method

`0e361c63` (before) and `38be2549` (after) ran alternately, four times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, over loopback.
These are release builds (`cargo build --release -p quic-handoff-cli`), and each commit used its own load generator. Every run had the same seeds, and no run was discarded.

| Case | Load |
|---|---|
| Reference | `quic-handoff bench --parts drain,no-drain --repeats 1`: 15,000 connections and 311,000 messages a second on four source workers. Traffic runs for 5 s after the kill, against 1 s in [cost-of-0.2.0.md](cost-of-0.2.0.md) |
| Saturated source | 42,000 idle connections and 3,000 players on one worker, drained to two one-worker nodes in direct mode, on 16 vCPUs. The interval without a drain is 2.65 s just before it |
| Failover, after only | `quic-handoff bench --parts failover --repeats 1`, and the same with `--parts kill-standby` |

The cases ran one at a time.

## Results

Each cell lists the four runs in order. Times are in ms.

| Case | Figure | Before | After |
|---|---|---|---|
| Reference | Safe to stop | 866, 1,186, 897, 1,349 | 714, 730, 690, 840 |
| | All moved (last commit) | 674, 1,058, 692, 1,172 | 502, 523, 556, 755 |
| | Largest freeze | 2.0, 2.9, 4.2, 6.5 | 5.8, 8.6, 10.2, 4.7 |
| | Stall of the source's clients, median | 2.8, 4.5, 3.9, 20.5 | 8.9, 7.9, 6.6, 8.9 |
| | The same without a drain | 2.1, 2.6, 3.7, 2.4 | 2.0, 5.8, 24.7, 5.2 |
| | Stall, p99.9 | 10.2, 46.1, 9.1, 48.1 | 18.7, 19.3, 16.0, 48.4 |
| | The same without a drain | 6.1, 8.8, 8.9, 14.7 | 3.8, 61.7, 63.5, 26.0 |
| | Stall, maximum | 10.8, 48.0, 10.1, 51.7 | 19.4, 20.8, 17.6, 48.5 |
| | The same without a drain | 6.7, 9.2, 9.8, 16.2 | 4.8, 62.7, 65.2, 27.6 |
| | Stall of the peers' clients, maximum | 9.6, 28.1, 8.2, 41.2 | 8.2, 14.2, 12.6, 11.9 |
| | The same without a drain | 7.8, 7.5, 8.8, 11.4 | 6.0, 10.1, 19.3, 17.4 |
| | The source's reported load before the drain, % | 57, 67, 62, 66 | 60, 67, 65, 69 |
| | The same in the run without a drain, % | 60, 59, 63, 61 | 59, 66, 76, 62 |
| | The generator's largest lag | 9.3, 30.2, 7.2, 28.8 | 6.6, 10.3, 12.9, 13.0 |
| | The same without a drain | 4.7, 4.4, 4.7, 11.5 | 2.8, 6.6, 14.3, 17.8 |
| | Steal, cores | 0.01, 0.05, 0.08, 0.41 | 0.07, 0.09, 0.03, 0.16 |
| | The same without a drain | 0.03, 0.13, 0.51, 0.02 | 0.02, 0.95, 0.69, 0.05 |
| Saturated source | Safe to stop | 9,191, 8,194, 8,763, 8,411 | 1,776, 3,400, 2,927, 2,071 |
| | All moved | 9,123, 8,131, 8,696, 8,345 | 1,722, 3,338, 2,872, 2,022 |
| | Moved, but reported as unconfirmed, of 45,000 | 0, 0, 0, 0 | 38,668, 37,800, 37,881, 38,548 |
| | Largest freeze | 3.1, 4.1, 2.8, 4.0 | 7.9, 8.6, 8.3, 9.3 |
| | Players' largest delay during the drain | 651.2, 56.2, 82.4, 58.4 | 51.2, 119.5, 60.4, 48.3 |
| | The same before it | 6.0, 19.7, 3.6, 19.1 | 34.6, 46.7, 53.9, 15.2 |
| | Players' mean delay during the drain | 157.0, 3.9, 5.5, 4.1 | 4.0, 7.6, 3.5, 3.5 |
| | The same before it | 1.1, 2.0, 1.2, 2.9 | 3.2, 11.3, 8.2, 1.9 |
| | The source's reported load before the drain, % | 76, 82, 88, 80 | 88, 92, 86, 79 |
| | Its worker's CPU use before the drain, % | 83, 82, 92, 84 | 82, 94, 92, 81 |
| | The generator's largest lag during the drain | 1.1, 2.4, 2.0, 11.4 | 1.1, 1.0, 1.2, 1.4 |

No run of these two cases lost a connection or a datagram, or received a wrong byte. Steal with the saturated source was at most 0.02 cores.

### Failover

At the default size, all eight runs ended before the kill, because handshakes failed. The benchmark stops at the first failures.

| Part | Established, of 15,000 | Failed |
|---|---|---|
| `failover` | 14,779, 14,383, 14,215, 13,857 | 2, 35, 152, 1 |
| `kill-standby` | 14,164, 14,473, 14,868, 14,451 | 449, 84, 2, 110 |

The first error was "aborted by peer" in seven runs, and a timeout in one.

Three other settings then ran three times each, on `38be2549` alone and on another such machine: `quic-handoff bench --repeats 1 --parts PART OPTION`.
With `--direct`, all six runs ended in the same way: the server refused handshakes, and 322, 241, 17 (`failover`) and 2, 23, 56 (`kill-standby`) failed.
The other two have half the reference load, 155,000 messages a second. `--rate-scale 0.5` keeps 15,000 connections on four pinned workers, with two on each peer. `--connections 7500` has three unpinned workers on each node.

| Part | Figure | `--rate-scale 0.5` | `--connections 7500` |
|---|---|---|---|
| `failover` | Stall of the killed node's clients, median | 196, 228, 205 | 166, 163, 174 |
| | The same, p99.9 | 465, 553, 447 | 305, 311, 328 |
| | The same, maximum | 471, 558, 451 | 312, 311, 335 |
| | Stall of the peers' clients, maximum | 188, 207, 158 | 179, 214, 203 |
| | Protected again | 998, 969, 844 | 774, 799, 748 |
| | Handshakes that timed out | 1, 0, 1 | 0, 0, 0 |
| | Lost datagrams | 4,422, 4,583, 4,302 | 4,434, 4,322, 4,413 |
| | The source's reported load before the kill, % | 58, 57, 57 | 58, 56, 54 |
| | The generator's largest lag | 11.1, 11.4, 7.8 | 6.2, 8.8, 6.9 |
| | Steal, cores | 1.40, 1.33, 0.35 | 0.80, 0.95, 0.24 |
| `kill-standby` | Stall of the source's clients, median | 4.0, 15.9, 16.6 | 10.9, 13.4, 7.9 |
| | The same, p99.9 | 340, 360, 387 | 87, 111, 159 |
| | The same, maximum | 340, infinite, infinite | 87, 115, 159 |
| | Stall of the peers' clients, maximum | 522, 792, 906 | 242, 291, 278 |
| | Protected again | 965, 1,031, 994 | 829, 856, 853 |
| | Handshakes that timed out | 0, 2, 2 | 0, 0, 0 |
| | Lost datagrams | 4, 0, 4 | 4, 0, 0 |
| | The source's reported load before the kill, % | 53, 58, 58 | 50, 58, 57 |
| | The generator's largest lag | 9.5, 16.6, 18.5 | 8.9, 8.1, 6.4 |
| | Steal, cores | 0.02, 2.24, 2.61 | 0.10, 0.61, 0.67 |

These twelve runs lost no established connection, and no byte was wrong. The two infinite stalls are in the runs in which two handshakes timed out.
In `kill-standby`, the peers' clients include those of the killed node, which are taken over. The source's clients also include any that reconnected to that node before the kill, so their largest stall may be a takeover's.

## Against the targets

| Target | After | |
|---|---|---|
| Reference: safe to stop in 0.6 s | 0.69 to 0.84 s | **Missed** |
| Reference: not slower than `0e361c63` | Median 0.72 s against 1.04 s, and the ranges do not overlap | Met |
| Reference: largest stall within 5 ms of no drain | +14.6, -41.9, -47.6, +20.9 ms | **Missed** in the two runs with little steal. In the others, the run without a drain lost 0.95 and 0.69 cores. Before: +4.1, +38.8, +0.3, +35.5 ms |
| A freeze of 10 ms, plus two round trips between the nodes | 10.2 ms in one reference run, otherwise up to 9.3 | At the limit once |
| Saturated source: safe to stop in 3.2 s | 1.8, 3.4, 2.9, 2.1 s | **Missed once** |
| Saturated source: 50 ms above no drain | 16.6, 72.8, 6.5, 33.1 ms | **Missed once.** Before: 645.2, 36.5, 78.8, 39.3 ms |
| Takeover: stall of 250 ms | At half the load, 311 to 335 ms for 7,500 connections, and 451 to 558 ms for 15,000 | **Missed.** The full load did not connect |
| Loss of a standby: stall of 40 ms | At half the load, p99.9 of 87 to 159 ms for 7,500 connections, and 340 to 387 ms for 15,000 | **Missed.** The full load did not connect |

## What got worse

The ranges do not overlap for the largest freeze on the saturated source. The medians are higher, with overlapping ranges, for the reference freeze (7.2 against 3.6 ms),
the median reference stall (8.4 against 4.2 ms), the largest reference stall without a drain (45 against 9.5 ms, with more steal), and the players' mean delay on the saturated source before the drain (5.7 against 1.6 ms).
The causes were not investigated.

## Limits

Four drains do not replace the 20 that the stall's definition pools. The largest stall without a drain ranged from 4.8 to 65.2 ms, so these runs cannot resolve 5 ms.
The saturated source was 81 to 94% busy, and the target names 95%.

## `demo --crash`

Two runs of `05f4fcdf` had 15,000 connections and 308,000 messages a second, on a machine whose host took 0.2 and 0.6 cores. Neither lost a connection or a byte.
The largest stalls were 714 and 893 ms, so both exited with 1 (KB663). All connections were protected again after 1.1 and 1.2 s.
