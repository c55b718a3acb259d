# The gateway's speed

## Problem

The first run with 15,000 connections and 311,000 messages a second had a median delay of over a second, against 1.3 ms
without the gateway, and new sessions timed out behind the backlog.

## Roofline

A message costs the connector one write and one read on a backend socket. `perf` puts 87% of the connector's time in system
calls. On loopback that includes the backend's side of the kernel's network stack and waking its thread. At 13 to 17 µs a
message, the load needs more than the 4 workers that the benchmark first gave it. Entering the kernel is a small part of
that time, so io_uring was not tried. The gap to close was that a connector which fell behind never caught up.

## Change 1: one write for all of a channel's waiting frames

The connector reads up to 1 MiB of a link, and 1,024 UDP packets, before it writes. A backlog then makes each message
cheaper. Three alternating runs of each on a quiet 32-vCPU machine, with `bench --parts gateway`:

| | before | after |
|---|---|---|
| 15,000 connections, 4 workers: median delay | 1,204 and 2,523 ms; one run failed to connect | 91-108 ms |
| one worker, 3,750 connections at 2.5 times the rate: messages a second | 80,000-95,000 | 134,000-137,000 |
| its CPU for a message | 10.4-11.7 µs | 7.3-7.4 µs |
| its median delay | 1,139-2,736 ms | 104-131 ms |
| its p99.9 delay | 2,671-4,784 ms | 5,505-5,538 ms |

The tail got worse: a pass now took thousands of requests, but still only 256 backend events, and one datagram for each.

## Change 2: serve every ready socket in each pass

A pass takes all events, and up to 64 datagrams from a socket. The benchmark's connector also went to 8 workers. In one run
on a busy machine the p99.9 delay at 15,000 connections was 387 ms, where it had been 4,489-5,341 ms, and 129 datagrams were
lost, where it had been 21,074-75,052. The two changes were not measured apart, nor on a quiet machine.

## On an idle machine

Three later runs of `29a5360` on an otherwise idle machine kept P5 at 15,000 connections, with largest stalls of 68, 171
and 173 ms in the drain. [docs/performance.md](../docs/performance.md#gateway) has the current figures.

## Overload, not a regression

On AMD EPYC, drains of `88adf60` had stalled 115 to 164 ms, and three of `8204447` stalled 370 to 618 ms. Six alternating runs then gave
420 to 2,177 ms for `018e1d6` and 247 to 984 ms for `c10d9b6`, while the host took up to 8.5 cores. A source worker was runnable all the time
in each run of `c10d9b6`. At half of the rate, or on a faster machine, the stall is 40 ms or less.

Those overloaded drains lost 2 to 206 and 1 to 10 datagrams, for a reason that we did not find. One guess is that a datagram that the source
returns falls behind later ones, so that the generator does not attribute its injected loss. We could not test it: on an Intel Xeon, twice
the rate, or only 10 cores, stalled up to 193 ms and lost no datagram in 12 drains, with or without injected loss.
