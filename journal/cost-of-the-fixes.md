# What the fixes since f22cd66 cost the reference drain

`quic-handoff bench --parts drain --duration 1s` ran three times for each commit, alternately, on an otherwise idle machine with 32 AMD EPYC vCPUs.
Each run has three drains of 15,000 connections, and a cell has each run's median and range. No run lost a connection, a byte or a datagram.

| | `f22cd66` | `bd70a91` |
|---|---|---|
| Safe to stop, ms | 998 (947-1052), 869 (744-1003), 780 (759-813) | 994 (809-1022), 853 (725-870), 1049 (892-1062) |
| Largest freeze, ms | 5.9 (3.2-6.9), 7.1 (2.5-20.7), 2.7 (2.3-5.0) | 2.6 (2.1-2.8), 2.3 (2.1-4.3), 3.1 (2.7-5.2) |
| Largest stall of the source's loss-free clients, ms | 50 (31-65), 23 (8.5-70), 30 (18-51) | 12 (9.2-58), 9.9 (8.7-59), 61 (15-66) |
| The source's load before the first drain, % | 63, 58, 56 | 62, 62, 62 |

The ranges overlap. The load generator lagged by up to 43 ms, which decides the stalls. The gateway, rooms and peak load were not measured.

A later series, made in the same way, has each run's median only:

| | `f22cd66` | `964b2d29` |
|---|---|---|
| Safe to stop, ms | 746, 800, 737 | 894, 777, 863 |
| Largest freeze, ms | 3.8, 3.9, 3.5 | 4.8, 2.2, 2.7 |
| Largest stall of the source's loss-free clients, ms | 14, 23, 43 | 16, 11, 26 |

Nothing was lost. The median drain took 117 ms longer.

A series of `b89f43c3` could not measure a cost, because its host withheld 286 to 763 s of vCPU time in each run:

| | `f22cd66` | `b89f43c3` |
|---|---|---|
| Safe to stop, ms | timed out, 1159, 2780 | 1846, 1126, 3310 |
| Largest stall of the source's loss-free clients, ms | none reported, 101, 2769 | 832, 41, 656 |
| Datagrams lost | none reported, 0, 6644 | 9793, 0, 0 |

No completed run lost a connection or a byte. The last series had a quiet host:

| | `f22cd66` | `c21b25ea` |
|---|---|---|
| Safe to stop, ms | 784 (753-824), 719 (712-859), 716 (706-747) | 751 (728-948), 807 (805-862), 854 (768-924) |
| Largest freeze, ms | 4.2 (2.7-5.0), 3.2 (2.9-4.1), 2.5 (2.4-2.8) | 2.4 (2.2-3.3), 2.5 (2.3-5.0), 2.1 (1.9-2.1) |
| Largest stall of the source's loss-free clients, ms | 12 (11.5-12.4), 10 (8.4-11), 10 (6.7-19) | 12 (11-15), 6.5 (6.0-11), 8.4 (5.8-10) |

Nothing was lost. The median drain took 88 ms longer, nearly all of it after the last commit. In availability, the fixes cost the refusals of [KB279](bugs/kb279-vanished-idle-clients-refuse-drain.md) and [KB340](bugs/kb340-starved-target-is-refused.md).
