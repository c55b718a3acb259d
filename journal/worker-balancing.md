# Balancing a node's workers by default

Balancing is off by default again: see [KB150](bugs/kb150-balance-workers-setting-refused.md).

## Problem

The default is a worker for each core. At a moderate load each packet then wakes a thread, and `relay` mode was only 1.1 times better than
quinn ([wake-ups.md](wake-ups.md#a-worker-for-each-core)). Handoffs to the first workers fixed that, but were optional, because a fourfold step of the load
stalled simulated clients for 171 ms.

That stall had three causes. A saturated worker learned of it only from a 50 ms sample. It sized its moves by per-connection costs that are a second old. And it
asked one target for up to 256 connections, of which a target grants about 48 at once.

## Options

Real runs are from `bench --parts steady --veth` with `direct:32:32` on 32 EPYC vCPUs of family 26, **one run each**.
[A patch](../experiments/wake-ups/burst.patch) multiplies the clients' rates during the measurement.

| Design | Result | |
|---|---|---|
| After one saturated window of 4 ms, move connections by count to the eight emptiest workers, round after round | 76 ms in the simulator, where each handoff message and forwarded packet costs 240 µs too. A real fourfold step with 7,500 connections had a p99.9 of 38 ms, against 49 ms without balancing, when the generator lagged 21 ms. But a steady load took 33.5 µs for a message, against 39.0 without | Dropped |
| **After three such windows, and to the first eight workers with room** | 21.0 µs | Kept |
| **From 0.15 cores of load, instead of 0.5** | With 1,500 connections, node and router took 58 µs on 32 workers, and 46 on 4 | Kept |
| [No minimum of one active worker in 8](../experiments/wake-ups/one-worker.patch) | 27.5 µs at that load. But a twelvefold step had a p99.9 of 97 ms, against 8.6 both with the minimum and without balancing | Dropped: stall comes first |
| Run several workers on one thread, and move whole workers | | Not built: an `Application` need not be `Send` |

We had expected a window of 4 ms to be safe at 45% load. Per-thread times showed active workers spreading their connections again and again, so that 27
workers kept 8% of a core each. The probable triggers are the backlog after an interruption, and a burst of arriving handoffs.

## Costs and checks

- The workers that were emptied keep their memory. With 7,500 connections that all arrived within a second, the process held 17 kB for each, against 10.
- A worker calls `remove` before COMMIT, so an application with process-wide state never has a connection on two workers.
- 840 generated fault scenarios passed with 8 workers, and a load that rises and falls during the drain.
- A `direct` node with neither a router nor the fast path is not balanced, because the kernel chooses its socket by the client's address. Classic
  BPF cannot decrypt an ID, and an ID that showed its worker would be linkable.
