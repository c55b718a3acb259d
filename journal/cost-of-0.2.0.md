# What 0.2.0's changes cost and gain

Players beside downloads, hot connections or an overload now wait milliseconds instead of seconds. The reference drain did not get faster, and its stall is probably larger.

## Method

`0e361c63` (before) and `2db0e0ba` (after) ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, over loopback.
These are release builds, and each commit used its own load generator. Every run had the same seeds.

| Case | Load |
|---|---|
| Reference | `quic-handoff bench --parts drain,no-drain --repeats 1 --duration 1s`: 15,000 connections and 310,000 messages a second on four source workers |
| Downloads | 400 downloads of 20 Mbit/s on 150 ms paths and 300 players at 30 Hz, on two workers, drained to four with a timeout of 13 s |
| Hot connections | 8 clients at 1,000 Hz and 100 at 15 Hz, with 300 µs an event, on four workers, drained to four. The delay is that of all 108 |
| Overload | 400 players at 30 Hz on one worker, with 40 µs an event. 300 clients at 100 Hz join them for 6 s |
| Handshakes | 15,000 clients connect at once to three one-worker nodes that serve 2,250 players |

The reference case had the whole machine. The others ran in pairs, each on its own 16 vCPUs: downloads with hot connections, and overload with handshakes.

## Results

Each cell lists the three runs in order. Times are in ms, unless a row says otherwise.

| Case | Figure | Before | After |
|---|---|---|---|
| Reference | Safe to stop | 859, 806, 818 | 861, 826, 952 |
| | All moved | 491, 537, 595 | 719, 628, 642 |
| | Largest freeze | 2.1, 2.2, 3.0 | 2.6, 2.5, 2.0 |
| | Stall, p99.9 | 11.1, 8.1, 9.5 | 17.8, 12.3, 7.7 |
| | The same without a drain | 4.1, 5.3, 4.9 | 3.8, 4.6, 2.9 |
| | Stall, maximum | 12.8, 8.5, 10.4 | 18.2, 12.5, 8.0 |
| | The same without a drain | 4.5, 5.5, 5.1 | 3.9, 4.9, 3.3 |
| | The source's reported load before the drain, % | 55, 53, 57 | 59, 59, 60 |
| | The same in the run without a drain, % | 55, 54, 56 | 59, 56, 57 |
| | The generator's largest lag in the run with a drain | 11.0, 7.2, 7.5 | 3.2, 3.4, 4.0 |
| Downloads | Players' mean delay before the drain | 512, 568, 1,012 | 1.7, 1.6, 1.6 |
| | Their largest delay before it | 869, 1,020, 1,737 | 4.2, 3.1, 3.3 |
| | Their largest delay during it | 860, 1,300, 1,827 | 14.4, 14.2, 12.8 |
| | Safe to stop | 6,653, 9,844, timeout | 1,206, 1,191, 1,273 |
| | Largest freeze | 5.5, 4.3, 6.5 | 9.1, 12.5, 9.4 |
| Hot connections | Mean delay before the drain | 75, 777, 876 | 1.0, 1.1, 1.1 |
| | Largest delay before it | 329, 2,246, 2,448 | 4.6, 9.9, 7.3 |
| | Largest delay during it | 284, 1,513, 1,195 | 5.7, 5.2, 5.0 |
| | Safe to stop | 1,733, 5,328, 3,122 | 632, 785, 569 |
| | Largest freeze | 5.2, 3.9, 7.2 | 2.1, 1.3, 1.8 |
| Overload | Players' mean delay in the worst second | 5,362, 5,201, 5,613 | 82, 64, 58 |
| | Their largest delay | 6,661, 6,589, 6,815 | 268, 225, 177 |
| | Recovery: from the overload's scheduled end to the first second without a delay over 20 ms, s | 6, 6, 7 | 6, 5, 5 |
| | Players' lost datagrams | 5,620, 5,983, 5,976 | 0, 0, 0 |
| | The 100 Hz clients' lost datagrams | 28,316, 23,900, 31,221 | 95,130, 94,771, 93,288 |
| Handshakes | Failed | 0, 0, 0 | 0, 0, 0 |
| | All connected, s | 10.7, 6.9, 10.9 | 9.2, 7.4, 6.9 |
| | Players' mean delay meanwhile | 2.4, 2.9, 2.9 | 4.2, 5.0, 4.2 |
| | Their largest delay | 20.8, 27.0, 17.7 | 27.6, 65.5, 29.2 |
| | The busiest node's reported load beforehand, % | 69, 65, 73 | 66, 69, 64 |

No run lost a connection or received a wrong byte, and only the overload lost datagrams. Outside the reference case, the generator's lag was at most 8.9 ms.
Steal was at most 0.15 cores, except in the third run of `0e361c63`: 0.24 with hot connections, 0.37 with handshakes, and 1.03 in the overload's worst second.

## Against the targets

| Target | After | |
|---|---|---|
| Reference: safe to stop in 0.6 s | 0.83 to 0.95 s | **Missed** |
| Reference: stall above no drain of 2 ms at p99.9, and 5 ms at most | 14.0, 7.7, 4.8 ms; 14.3, 7.6, 4.7 ms | **Missed.** Before: 7.0, 2.8, 4.6 ms; 8.3, 3.0, 5.3 ms |
| A freeze of 10 ms, plus two round trips between the nodes | 12.5 ms in one run with downloads, otherwise up to 9.4 | **Missed once** |
| Downloads: players' delay of 50 ms, and a drain in 2.6 s | 14.4 ms and 1.3 s | Met |
| Hot connections: 20 ms, and the drain succeeds | 11.2 ms, in the interval after a drain. All succeeded | Met |
| Overload: players' delay under 300 ms | 268 ms | Met |
| Overload: recovery in 1 s | 5 to 6 s | **Missed** |
| Handshakes on nodes 80% busy: none fails | None failed, but the nodes were 61 to 69% busy, and none failed before either | Not shown |

## What got worse

The ranges of the two commits do not overlap for the time until all have moved, the source's load before the drain, the freeze with downloads,
the players' delay during handshakes, and the 100 Hz clients' lost datagrams. Dropping those is [by design](scheduling.md). The other causes were not investigated.
The medians of the reference stall and of safe to stop are also higher, but those ranges overlap.

The players' delay keeps rising for 3 to 4 s after the overload's scheduled end, to 268, 168 and 146 ms. The recovery of under 1 s in [scheduling.md](scheduling.md) holds here only if it means a delay under 300 ms.

## Limits

Three drains do not replace the 20 that the stall's definition pools, and traffic ran for 1 s after the kill instead of 5 s.

[Where the time goes](where-the-time-goes.md) has a profile of a later commit on a noisy host. On `0e361c63`, under the profiler, the last connection ran on its target after 798, 662 and 814 ms, and the source was safe to stop after 867, 931 and 928 ms.
