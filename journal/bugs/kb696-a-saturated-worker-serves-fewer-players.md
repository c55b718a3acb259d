# KB696 (open): a worker that is behind serves fewer players than 0.1.1

**Found by** `bench --parts saturated-source`, which adds players beside 42,000 idle connections until the worker is 93% busy.

| Three alternating runs, before the drain | Players | Busy, % | Mean delay, ms | Largest delay, ms |
|---|---|---|---|---|
| `0e361c63` | 4,107, 3,980, 3,848 | 93, 93, 90 | 1.6, 15, 3.1 | 14, 73, 23 |
| 0.2.0 | 3,150, 2,979, 2,892 | 99, 97, 99 | 19, 15, 25 | 53, 52, 53 |

Another case ran on the machine's other half during all runs of 0.2.0, and during only a part of the others, which overstated the difference. With both halves in use throughout,
[0.1.1 served 3,178 to 3,654 and 0.2.0 served 2,993 to 3,349](../scheduling.md#a-uniform-load). The medians differ by 11%, and the run of 0.1.1 with the most players was overloaded.

**Cause.** Partly known. In one profile of each on a busy host, user code had 52% of the node's samples against 40%, so a message cost about a quarter more. The fair queue, the allocator and the clock had 10% against 2%.
The allocator, which the queue calls twice for a packet, is the largest item, with 4%. The guess is that its cost keeps a worker behind once one iteration has taken 5 ms. Restoring compact idle connections is another part. Workers that keep up
[cost what they did](../cpu-for-a-message.md#the-bound).

**Not fixed.** [Prefetches](../scheduling.md#the-queues-own-cost) made the queue cheaper. Reusing its buffers gained nothing in one run, and starting it later under a uniform load gained 2%, which is within the noise.
A worker without any queue served 3,463 in one run. `balance_workers` plays no part, because the node has one worker. The benchmark's steps of 120 players or more resolve only 4%, so the next attempt needs the CPU time for a message at a fixed overload.

**Test.** None, because speed belongs in `bench`.
