# The steady-state data path

## Problem

The first full-size runs, with 15,000 connections and 311,000 messages a second, were short of every CPU target:

| Server | µs for a message | Times less than quinn | kB for a connection |
|---|---|---|---|
| quinn with ACK frequency, 14 threads | 39.1-39.9 | | 53 |
| `direct`, 6 workers | 16.1-17.5, of which user 7.0-7.9 | 2.3 | 10.4-11.8 |
| `relay`, 4 workers and 8 router workers | 26.7-26.8, of which router 15.8 | 1.5 | 10.4-10.8 |

The profile's top user functions were each the first to touch an allocation (`handle_packet` 11%, the entries of AWS-LC's open and
seal 11%), while the AES and GHASH loops had under 2%. So the user time was cache misses.

## Each change by itself

The machine was busy, so the variants of one row ran at the same time, each with 5,000 connections of the reference workload
unless stated. Figures are the median and range of three runs, in µs for a message.
[A patch](../experiments/data-path/switches.patch) selects the variants.

| Change | Setup | Without | With | |
|---|---|---|---|---|
| Prefetch a connection just before its packet or timer | `direct`, 2 workers | user 6.7; all 14.9 (12.6-15.8) | user 5.3; all 14.3 (11.3-14.7) | Kept for the service socket |
| Prefetch in groups of 8, one pointer level at a time | the same | user 5.3 | user 4.6; all 13.8 (10.6-14.7) | Kept |
| The router wakes at most every 300 µs | `relay`, 1 worker, 2 router workers | node 8.4, router 14.7 | node 5.9, router 10.9 | Kept |
| 600 µs instead, and 400 µs in the worker | the same | node 5.9, router 10.9 | node 5.6, router 10.6 | Dropped: 0.6 ms more median delay |
| A worker wakes at most every 400 µs | `direct`, 2 workers at 75% load | 14.5 (14.2-15.0) | 14.3 (14.2-14.4) | |
| | `direct`, 8 workers, 60% of the rate | 44.6 (39.3-45.3) | 26.0 (25.1-28.4) | Kept: 0.2 ms more median delay |
| | `relay`, 4 workers, `lobby` at 6 times its rate | 74.7 (73.2-79.7) | 45.7 (43.2-48.4) | |
| | no router, 4 workers | 26.0 (25.4-26.8) | 17.8 (17.7-18.0) | |
| No transparent huge pages | `direct`, 2 workers | 14.5, 11.1 kB | 15.7, 9.3 kB (two runs) | Kept, for the freeze time: a first touch took 10 ms |

[ack-frequency.md](ack-frequency.md), [transport-speed.md](transport-speed.md) and [packet-io.md](packet-io.md) have the other changes.

## What we got wrong

- **The worker's wake-up limit looked useless**, and was nearly dropped, because it was first measured at the best thread count.
  There a worker is busy enough to batch by itself. The default is a worker for each core, where it saves 30 to 40%: a wake-up costs
  tens of microseconds in a virtual machine, and `finish_task_switch` had 43% of a lightly loaded worker's samples. At full size on a
  quiet machine, 16 workers took 18.7, 19.5 and 26.3 µs without it, and 15.8, 18.8 and 18.9 µs with it. Handoff messages, handoff
  timers and the application's descriptor end the wait, and a worker with fewer than 64 connections never waits.
- **Generated certificates were P-384**, the default of `rcgen`. Nobody had chosen that: `bignum_montmul_p384` turned up in a
  worker's profile. They are now P-256, for the quinn server too.
- **More router workers are not faster.** 8 cost 12.7-13.8 µs in `relay` mode, 5 cost 11.3-12.5, and 4 saturated in one run of three.
- **Too few workers fail before the measurement.** Clients connect at 8,000 a second while earlier ones already send. A saturated
  worker then queues for seconds in its socket buffer, and some handshakes pass the clients' 5 s idle timeout. A capture showed
  replies to Initial packets 1 to 1.7 s late. Single timeouts in three other runs near saturation were not traced. `bench` now
  records such a run and goes on.

## The cost in latency

At full size the wake-up limits lower the tail, because they leave cores idle. At two thirds of that load quinn has idle cores too,
and its p99.9 is then up to 0.8 ms below ours. Removing the router's limit cost 6 µs for a message above, and removing the worker's up
to 70% more CPU time. We kept both: the added delay is a tenth of a 128 Hz tick.

Other designs were then timed on an idle machine, with `chacha20` at 200,000 messages a second, in three alternating runs.
[A patch](../experiments/data-path/batching.patch) selects them.

| Server | Node, µs | Router, µs | Delay p50, ms | Delay p99.9, ms |
|---|---|---|---|---|
| quinn, 11 threads | 37.8-40.0 | | 0.62 | 2.67, 1.84, 4.64 |
| **`direct`, both limits** | 11.4-12.6 | 3.0-3.2 | 1.14 | 1.89, 1.96, 7.39 |
| `direct`: the router's workers wake together, and their datagrams end the node's wait | 13.1-13.9 | 5.1-5.2 | 0.82 | 2.14, 1.46, 1.85 |
| `direct`, no limits | 15.8-16.1 | 4.7-7.8 | 0.63 | 2.22, 1.38, 1.18 |
| No router, a limit of 150 µs | 12.7-15.1 | | 0.67 | 2.02, 1.16, 1.14 |
| No router, no limit | 16.0-17.1 | | 0.54 | 1.17, 1.01, 1.05 |

So batching is the whole difference, and the router's hop costs 0.1 ms. Matching quinn's median behind a router leaves 2.4 times
less CPU time, under the target. A limit that shrinks with the load was not built: light load is where a wake-up costs most for each
message, so it would widen the miss on `lobby` below.

## The remaining gaps

Variants of one row ran at the same time on a busy machine. Figures are µs for a message, unless stated.

| Change | Setup | Without | With | |
|---|---|---|---|---|
| Prefetch in groups for the service socket too | no router, 3,750 connections | 17.1, 16.8, 17.5 | 16.1, 16.3, 15.2 | Kept |
| Transparent huge pages | the same | 16.1, 16.3, 15.2; 8.7 kB | 15.0, 16.0, 14.9; 10.9 kB | Dropped |
| Grow the stream table by a quarter ([patch](../experiments/data-path/stream-table-growth.patch)) | `many-streams`, 10,000, one run each, in turn | 27.0 kB | 31.1 kB | Dropped |
| Keep streams in chunks of four | `many-streams`, 4,000, one run | 27.9 kB | 23.9 kB | Kept |
| A worker wakes at most every 800 µs | `lobby`, 10,000, 1 worker | 63.1, 64.9, 59.9 | 55.5, 57.5, 52.1 | Dropped: 0.3 ms more median delay |
| Acknowledge a PING at once, which saves a timer | the same | the same | 60.9, 62.9, 57.9 | Dropped: 3% does not justify another ACK rule |
| Transparent huge pages | the same | the same | 59.1, 59.9, 54.5 | Dropped |

At full size on an idle machine, the grouped prefetch did not show: `854847c` took 14.9, 14.7 and 13.7 µs without a router, and
`f3b5365`, which has it among other changes, 15.8, 14.5 and 14.2. quinn took 37.1 to 38.7, so both are at 2.6 times less, where an
earlier and a later series, each on another virtual machine, had 2.4.

Fewer workers were the third attempt without a router. On a noisy machine, 10 took 20.6 µs, 8 took 19.5, and 6 took 17.4. But 6 had
a p99.9 delay of 79 ms, and clients failed to connect in their other two runs. The profile with 8 is 67% kernel time, and no
function has over 4%.

Smaller growth steps were meant to save the 8 unused slots of 64. They cost memory instead, probably because the allocator keeps
the pages of each size that the array has passed through. Chunks have one size.

On `lobby`, quinn took 117-122 µs with one thread and 148-171 µs with two, so the earlier comparison with two threads flattered us.
A message there comes with 3.0 packets in and 2.6 out, mostly keep-alives and their ACKs. Half of the node's time is in the kernel,
which both servers pay: context switches have 9% of the samples, prefetches 9%, and no other function over 4%. The three changes
together would give about 2.4 times less than quinn (calculated).

## Not built

| Idea | Why not |
|---|---|
| A connected socket for each client, to skip the route lookup | Route lookups have about 7% of the samples, and it needs 15,000 descriptors and a system call for each send |
| io_uring | `sendmmsg` already spreads the system call over a batch. The cost is below it |
| Huge pages that are touched at startup | They can gain no more than huge pages do, 2 to 9%. The pool is resident at any load, and only the application's allocator could use it |
| Busy polling | It uses a whole core for each worker at any load |
