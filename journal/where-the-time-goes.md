# Where a drain's time goes

**Size.** The main job at its full 15,000 connections and 310,000 messages a second, but on **one machine** with 32 Intel Xeon vCPUs, because no cluster was available.
Four node processes, a router and the clients share it, so a "machine" below is a process or a worker thread. The fleet of 400 servers is not covered.

**Method.** `experiments/drain-time/measure.py target/release/quic-handoff` on `c21b25ea`, three runs. Times come from the nodes' logs of each handoff, and activities from `perf` at 499 Hz.
The host took about 3 cores, and the profiler and the logs cost time too. Without them, a faster machine needs [0.73 to 0.95 s](measurements-of-0.2.0.md#drain). No run lost anything.

| Measure | What | Result |
|---|---|---|
| **Total** | Safe to stop | **1.36, 1.41, 1.46 s** |
| | The limit | **0.52 s**, so the runs took 2.6 to 2.8 times as long |
| **Phases**, in ms since the command: half, 90%, last | Links and path checks, until each of 3 targets runs a connection | 26, 26, 26 |
| | Each of 15,223 connections runs on its target | 720, 1,125, 1,232 |
| | Each of 4 source workers has committed its last | 1,172, 1,232, 1,232 |
| | Each of 3 targets has activated its last | 1,229, 1,232, 1,232 |
| | The source has its confirmations, and its tunnel is quiet | 1,405 |
| **Long tail** | From 90% to the last connection, and from there to safe to stop | 107 ms, and 173 ms |
| **Single requests** | A client's delay: median, and 99th percentile | 1.7 ms, 7.0 ms |
| | A connection's freeze: median, and maximum | 1.4 ms, 4.4 ms |
| **Thread time until 90%**, in percent: computing, sending, receiving, files, waiting for a core, asleep | The source's 4 workers | 60, 8, 5, 0.5, 1, 26 |
| | The targets' 6 workers | 43, 7, 3, 0.3, 0.2, 47 |
| | The router's 7 workers | 15, 40, 10, 0, 0, 35 |
| | The clients' 15 threads | 65, 11, 5, 0, 0.1, 19 |

All rows below the total are of the median run. In the others, 90% had moved after 1,074 and 1,138 ms. The files are this measurement's own logs. Asleep is the rest of the time: a
worker then waits for a packet or a timer, and the samples do not say for which.

## The limit

It is the largest of these:

| Resource | Count | Time |
|---|---|---|
| Routing | The benchmark's routers apply a change 500 ms late, and the tunnel must then be quiet for 20 ms | 0.52 s |
| CPU | The site used 1.7 to 2.2 more cores than in the second before, which is 2.1 to 2.7 core-seconds for the whole transfer. 11 cores were idle | 0.19 to 0.25 s |
| Network | 15,223 snapshots of 935 bytes are 14 MB. On a link of 10 Gbit/s | 0.01 s |

## Why the last were last

No worker or target was slow. The source's workers had 3,674 to 3,887 connections, and the last tenth moved at 14,000 a second, against 15,000 for the 40% before it.
Those connections were the end of a paced queue. After them, the source waits for its last clients' confirmations, the loss checks and the quiet period, which were not timed apart.

## What stands in the way

The source's four workers. They were 74% busy before the drain and 73% during it, although their connections were leaving, because they also forward the moved ones' packets.
Handoffs may take only 70% of their idle time, so that no client stalls. The first half therefore moved at 11,000 a second, while 9 cores of the machine stayed idle.
More source workers, or an earlier bypass of the source, are the things to try. Neither was tried: this measurement changed no code.

Beyond this load, the known hard cases are faults at peak load ([KB341](bugs/kb341-trials-at-full-peak.md)), a saturated router in a site of 400 ([KB344](bugs/kb344-router-outage-fails-healthy-target.md))
and [the fleet](fleet-rollout.md).

## After the split into crates, BBR and the fair queue

One run of `7e48214d` by the same method, on 32 AMD EPYC vCPUs. **The host took 4.35 cores**, and the generator lagged by up to 19 ms. Without the profiler, a quiet
machine needs [0.83 to 0.95 s](cost-of-0.2.0.md). Nothing was lost.

| Measure | Result |
|---|---|
| Safe to stop, and the limit | 1,162 ms. The limit is still 520 ms |
| Each of 15,213 connections runs on its target: half, 90%, last | 593, 859, 954 ms |
| Each of 4 source workers has committed its last; each of 3 targets has activated its last | 904, 954, 954 ms; 950, 954, 954 ms |
| Long tail | 95 ms to the last connection, and 208 ms more until safe to stop |
| A client's delay: median, 99th percentile | 2.5 ms, 13.7 ms |
| Cores until 90%: computing, sending, receiving, waiting for a core | The source's 4 workers 2.48, 0.48, 0.18, 0.08. The targets' 6 workers 2.62, 0.61, 0.20, 0.02. The router's 7 workers 0.72, 4.16, 0.66, 0.01. The rest of the time they slept |
| Why the last were last | No straggler: the source's workers had 3,757 to 3,890 connections. The pace and the checks that follow the last move have not changed |
