# KB1, KB15 and KB26: losses and stalls on overloaded machines

**Found by** models running [rollouts of 400 machines and a soak](fleet-rollout.md), and gateway drains at the reference rate.

## KB1: connections are lost in rollouts (no loss was the drain's)

A model ran `201427c` as 24 processes on 2 cores, with 6,000 connections that lived for 20 s on average and had an idle timeout of 5 s. Each condition ran once with
a rollout and once without, for 24 to 30 s, beside other work on the machine. Each cell is "with / without".

| Condition | Connections lost | Of those, by a reset | Idle timeouts on nodes | Handshakes failed | Kernel drops | DATAGRAM frames lost |
|---|---|---|---|---|---|---|
| 12 busy loops, and 40 µs for each event | 0 / 0 | 0 / 0 | 0 / 0 | 336 / 403 | 0 / 0 | 0 / 7 |
| Two nodes at a time are paused for up to 3 s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 3,541 / 3,666 |
| All traffic shares 95 Mbit/s with a queue of 400 ms | 1,024 / 869 | 5 / 2 | 1,434 / 1,280 | 186 / 126 | 253,278 / 210,592 | 133,819 / 126,181 |
| Receive buffers of 32 KiB, and 12 busy loops | 88 / 96 | 0 / 5 | 4,460 / 4,361 | 68 / 63 | 521,285 / 511,874 | 177,200 / 169,181 |
| The router shares its core with 4 busy loops | 11 / 10 | 0 / 0 | 11 / 10 | 48 / 285 | 12,845 / 10,054 | 33,072 / 26,689 |
| 120 nodes | 26 / 47 | 0 / 0 | 35 / 68 | 18 / 57 | 0 / 0 | 712 / 1,623 |

No drain reported a lost or closed connection. The third rollout moved nothing, so its difference is not that of handoffs. In every run the nodes counted at least as many idle
timeouts as the clients lost connections, and resets came without a drain too. That fits a node that ends a silent connection and later resets its client.
The counts were compared in total, not for each connection, and the runs on 400 machines were not repeated.

A single starved source among healthy nodes did lose connections and frames by its drain: see [KB7](kb7-sigterm-on-starved-nodes.md) and [KB2](kb2-datagrams-lost-in-drains.md).

**Test.** `rollout_of_a_site_with_a_starved_node_loses_no_connection`.

## KB26: one handshake timed out (cause not established)

The runs above reproduce such timeouts with and without a drain, on workers that are behind: see [KB18](kb18-handshakes-after-crash-at-peak.md) and its tests. Nothing shows that the soak's was one of them.

## KB15: gateway drains stall 303 to 435 ms (open, not reproduced)

In six simulated sites, with a gateway at 65% to over 100% or with half of a core, no drain took a client over 300 ms that stayed within it without one. The simulator does not model
threads that compete with the connector, and the benchmark that showed the stalls needs 29 cores. No test shows it.

Sixty real nodes on 2 cores do show the kind: a rollout of 12 at a time, restarts included, raised the largest stall of clients at 20 Hz from 180 to 1,187 ms.
