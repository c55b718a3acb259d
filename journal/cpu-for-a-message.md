# What stands in the way of less CPU time for a message

The targets are 2.5 times less than quinn with sockets and a router, and 4 times less on the fast path. **Both are missed.** [fast-path.md](fast-path.md) and [data-path.md](data-path.md) have the earlier attempts.

## The bound

This is one run of `8940e563` with the reference workload at 15,000 connections, on a quiet machine, in µs for a message.

| Server | CPU | Times less than quinn | The target allows | The node's user time | The rest, nearly all in the kernel | Delay p50, ms |
|---|---|---|---|---|---|---|
| `quinn-ack-frequency:12`, near saturation | 39.4 | | | 20.0 | | 1.13 |
| `relay:3:8` | 23.3 | 1.7 | 15.8 | 5.6 | **17.7** | 1.26 |
| `direct:6:2` | 22.3 | 1.8 | 15.8 | 6.1 | **16.2** | 1.05 |
| `fast-standalone:4` | 11.4 | 3.5 | 9.9 | 4.9 | 6.5 | 0.74 |

Two runs of a later build on a slower host gave 1.6 for `relay:4:7`, 1.8 and 1.9 for `direct:7:2`, and 3.5 and 3.8 for `fast-standalone:4`. The last took 13.4 and 11.9 µs, and `0e361c63` took 12.7 in both.
Median delays were 1.2, 0.87, and 1.17 and 0.83 ms, against quinn's 0.84 and 0.75, so **the target for delay is missed too**. Four workers were nearly saturated there, and 5 of their connections failed in one run.

With sockets, a node whose own code took no time would still miss the target. The kernel's time follows the packets: 1.2 in and 1.5 out for a message. Replies, ticks and downloads are 1.51, so only a
tick that waits for a reply saves one. That would save at most 17% of the sends (calculated), or about 1.5 µs, and delay ticks by up to 20 ms.

The fast path would have to lose a third of its user time. Its profile is flat:

| Part | % of the node's samples |
|---|---|
| Kernel | 48 |
| Waits in prefetches, for about 60 cache lines of a connection | 9 |
| AES-GCM and header protection | 7 |
| The fair queue, because four workers are sometimes behind | 4 |
| `handle_new_packet`, where no instruction has over a tenth | 3 |
| Copies; building the frame; clocks; allocation | 2; 2; 1; 1 |

## Attempts

[A patch](../experiments/data-path/non-temporal-switches.patch) draws its switches every 16 ms. A cell is the change of a worker's CPU time for a packet, in one run of 25 s with 7,000 connections on a busy host.
The standard errors are 0.8 and 0.4 points. **None was kept.**

| Change | `fast-standalone:3` | `direct:4:1` |
|---|---|---|
| A switch that does nothing | +1.4% | +0.3% |
| Non-temporal prefetch of the packet keys | -1.1% | -0.9% |
| The same for the connection | +1.0% | +0.5% |
| The write key is prefetched during the packet's decryption | -0.1% | +1.2% |
| No prefetch of the send buffers | +0.3% | +1.5% |
| No prefetch of the streams | +2.9% | +1.1% |

We had expected most from non-temporal prefetches. Connections pass through the L2 cache every few milliseconds, and we guessed that they displace the kernel's code and data.

Two changes were kept: [a cheaper fair queue](scheduling.md#the-queues-own-cost), and checksums that do not read the `AF_XDP` frame back, which had 1% of the samples. Neither can show in a whole run, whose noise is 10%.

## Not tried

| Idea | The most that it could save |
|---|---|
| One allocation for a connection's frequently used state, with a third fewer cache lines | 3%, by the prefetches' share. An earlier guess was 3 to 4 µs |
| Expanding the AES keys for each packet, instead of loading their schedules | Nothing: the expansion takes about as long as the loads (estimated) |
| `balance_workers` by default | Nothing at the best worker count. With a worker for each of 32 cores it [halves the time](worker-balancing.md), which makes it the largest gain that is left for a default configuration |
