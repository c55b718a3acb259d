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

## The rules in 0.2.0

| Member | Under a light load | When the load rises |
|---|---|---|
| Router | Only as many of its `workers` receive packets as the load needs | It adds workers within 100 ms, and within 3 ms under a backlog |
| Node | A hash chooses each connection's worker | A worker above 90% of its core hands its most expensive connections to the one with most room below 85%, every 300 ms |
| Node with `handoff.balance_workers = true` and 8 workers or more, from 0.15 cores of load | Handoffs move connections to the first workers, until those average 45% of a core or 2,000 connections. At least one worker in 8 stays active | A worker above 65% hands connections to another every 50 ms, and after 12 ms of saturation to eight at a time |
| Node with a worker for each core, and at least 8 | It sets the workers' CPU affinity to as many cores as the load needs, unless anything else has pinned one | It adds cores within 20 ms, and all at once for a handoff or a backlog |

- The application sees such a move as a handoff: `remove` on one worker, and then `activate` on another. There are none if it uses
  groups, or if the node has neither a router nor the fast path. `true` is not the default, because a sudden load saturates the active workers until
  connections have moved.
- A connection with a snapshot of over 32 KiB stays on its worker. So does one from another node, while any node drains and for 15 s
  after the worker's latest arrival, because its source may take it back.
- A busy thread with many clients works until it finds no input, and then sleeps 120 to 320 µs, by its utilization. It never does so
  during a handoff. While packets arrive less than 400 µs apart, timers can be 1.5 ms late.

A router worker that is behind lets the others send the replies to half of its clients, so an uneven load or one slow core does not
limit the router. Each client's replies still reach the kernel in order, but may then take different transmit queues.
