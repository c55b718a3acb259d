# The load generator

## Problem

The generator shares one machine with the router and four nodes, and its own lag is part of every delay that it measures.
It must run 15,000 active and 45,000 lobby connections on a third-party stack, under a limit of 1,024 descriptors.
The simulator needs the same verifier without sockets.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Stack | `quinn` on tokio; `quinn-proto` on our own loop | `quinn-proto`. Delay and loss are then queue operations, and the simulator reuses the client with virtual time. |
| Sockets | one for each connection; shared | 256 shared, connected sockets. The client's connection IDs start with its index. A packet with no known index (a stateless reset) is offered to every client of that socket. Rebinding moves to the next socket, and the old one drops what still arrives. |
| Where to inject delay | half in each direction; all on receipt | All on receipt. No endpoint can tell the difference, and a round trip costs one timer instead of two. |
| Wake-ups | epoll wakes for each packet; poll every 200 µs | Poll. On loopback the sender pays for the wake-up, so the first option would bill the generator's wake-ups to the server. The cost is a floor of about 0.4 ms on every delay, in runs with and without a drain. |
| Attributing lost datagrams | decrypt dropped packets; by time | By time: a drop accounts for the datagrams after the newest reply. It is exact on the unimpaired half, and needs no second copy of the keys. |

## Measurements

Against the quinn server, reference workload, 10,000 connections, 9 threads, on a machine that also ran compilers:

| Version | Cores | Lag p99.9 |
|---|---|---|
| first | 8.7, 8.6 | 18.9, 17.4 ms |
| prefetching the next client's 8 kB of state | 8.5, 8.4 | 52.0, 7.6 ms |

Prefetching gains 3%; the lag is the machine's noise. The guess was 20%, from counting cache lines. It was wrong because most misses
follow pointers out of quinn's `Connection` (keys, stream maps, sent packets), which cannot be prefetched from outside.
The profile is flat: 36% kernel, 5% our loop, and no quinn or AWS-LC function above 2.5%. So about 40 µs for a message is what this
client stack costs here, and only fewer packets reduce it.

## Which thread saturates

Two `demo` runs had stalled for 489 and 625 ms. We sampled each thread's `schedstat` and each socket's receive queue every 50 ms,
in full-size runs on a machine that also ran compilers. The first guess was the generator, whose threads are the busiest, at 70 to 80%.

| Node and router workers | Largest stall | Generator's largest lag | Largest queue at the source | At the router |
|---|---|---|---|---|
| 4 and 8 | 418 ms | 42 ms | 7.8 MB | 1.6 MB |
| 4 and 8 | 237 ms | 54 ms | 1.9 MB | 5.6 MB |
| 4 and 8 | 157 ms | 57 ms | 0.9 MB | 2.2 MB |
| 4 and 8 | 61 ms | 29 ms | 0.5 MB | 0.5 MB |
| 4 and 12 | 422 ms | 85 ms | 8.5 MB | 0.7 MB |
| 6 and 8 | 594 ms | 100 ms | 2.5 MB | 14.0 MB |
| 6 and 8 | 58 ms | 27 ms | 0.2 MB | 0.6 MB |
| 6 and 12 | 237 ms | 70 ms | 2.8 MB | 0.3 MB |

The peers' and the clients' queues stayed at 0.2 MB or less. So the stall is a queue at the source or the router, whichever loses
its cores. A late generator thread puts several messages into one packet and catches up. The others pay for each packet.
The benchmark now has 6 and 10 workers, which takes about 1.4 more cores in all. That adds room for each thread, and none for the
machine: where other processes take a third of the cores, the run still fails. On 14 cores the generator does saturate first, with
stalls of seconds.

A huge page fault took 0.16 ms at the median, but 9.9 ms at p90 and up to 26 ms (1,000 first touches). The generator took three
during the window of a run with 4,000 connections. It now keeps the huge pages that it has and takes no more once the window
starts, and the router uses none. The gain in stall was not measured by itself.

Three `demo` runs with all of this alternated with `baseline` on an idle machine. The stall at p99.9 was the same, 29 ms at the
median, and the generator's largest lag was higher: 10 to 24 ms against 6 to 15. The ten further threads may be the cause: with
eight of them, the generator's threads waited for a core for 1.8 to 2.1 s in each second, instead of 1.3 to 1.4.

## Balanced threads

A trace of iterations of 6 ms or more found 141 of 167 on one of 15 threads. They held no slow step, only 300 to 400 timers.
Clients went to threads at random, and a sentinel sends 50 times the mean rate. The benchmark now deals each class out evenly.
Fault trials keep their random assignment, so that their seeds still give the same clients.

| host | largest stall with a random assignment, ms | balanced |
|---|---|---|
| Generator threads 90% busy, two seeds | 41, 36 | 27, 18 |
| About 80% busy, eight seeds | 6 to 19, median 9 | 6 to 20, median 10 |

So it helps only near saturation. Lags of 11 to 54 ms remain in about a quarter of the runs on a quiet host, some while no generator thread
is over 90% busy in its 100 ms sample. Their cause inside the generator is not known.

## Less CPU time

Variants of one row ran at the same time, except in the first. Figures are cores.

| Change | Connections | Without | With | |
|---|---|---|---|---|
| Start the injected delay at the kernel's receive timestamp, and read sockets every 2.5 ms | 15,000, idle machine; 4 node workers without, 6 with | 13.5, 13.7, 13.7 | 12.6, 12.9, 12.6 | Kept |
| | 6,000 | 6.26, 5.69 | 5.73, 5.35 | |
| | 2,200 | 2.26, 2.35, 2.33 | 1.92, 1.93, 1.94 | |
| Prefetch the link, the streams and the queues | 2,200 | 1.92, 1.93, 1.94 | 1.93, 1.92, 1.90 | Dropped |
| Also prefetch each word of a client that looks like a pointer | 2,200 | 1.93, 1.92, 1.90 | 1.94, 1.97, 2.02 | Dropped |
| Timer ticks of 500 µs | 6,000 | 5.48, 5.31 | 5.22, 5.12 | Dropped: 0.3 ms more median lag |
| The router reads 64 tunnel datagrams at once instead of 16 (its cores) | 6,000 | 2.23, 1.93 | 2.18, 1.93 | Dropped |

The prefetching is [a patch](../experiments/load-generator/prefetch.patch). The profile's top entries are two or three pointers
deep in quinn, rustls and AWS-LC, out of its reach. The router's larger batch first looked like a cure, because its socket's queue
fell from 20 MB to 0.5 MB. The stall stayed (637 and 737 ms), so the queue had only moved into the process. The router is 94%
kernel time, with no function above 5%.

## What failed

- Offering only ChaCha20 makes rustls panic in quinn-proto, even with `QuicClientConfig::with_initial`. The client now lists its preferred
  suite first and AES-128-GCM second.
- About one handshake in 50,000 timed out when the quinn server's sockets overflowed. With quinn's initial RTT of 333 ms, the probe
  timeouts of three lost packets add up to more than the 5 s idle timeout. The client now starts at 100 ms. That cause was inferred and not traced.

## The quinn server

Plain `SO_REUSEPORT` hashes the client's port, so a rebinding client would reach another thread's endpoint and be lost. The server
steers by the first byte of the connection ID with a classic BPF program instead, which also evens out its threads. The benchmark runs it with and
without the ACK frequency extension, and compares with the cheaper of the two.

## How a stall and a loss are counted in 0.2.0

| Term | Definition |
|---|---|
| delay | The time of a message's verified reply, less its scheduled send time, less the delay injected into the reply. The injected delay starts at the kernel's receive timestamp. ACKs are not progress. |
| window | The measured period: `--duration`, from `--window-start` or from when all clients are connected. A message counts if it was pending at any time in it. |
| stall | A connection's largest delay in the window. It is infinite for a connection that fails, and `null` in JSON. |
| generator lag | How late the generator ran its own timers. It is part of the delay, so a stall near the lag says nothing about the server. |

The report groups connections. `moved` and `stayed` are the unimpaired ones of 15 Hz or more, by whether their `server_id`
changed. Slower connections, impaired connections and sentinels each have their own line.

A datagram without a reply is lost *by injection* if its client's link dropped a packet after it was sent and before any later
datagram was answered. All others count as lost, so the link postpones random loss while a reply that a later one has overtaken is outstanding, for up to 2 s. For unimpaired connections the count is exact.

A member verifies that events have no gap, that each sender's chat arrives once and in order, and that others saw the same events. Chat
carries the sender's count of voice frames, so a missing first or last frame counts as lost too. The run fails if a name had two
`room_id`s at once.
