# KB1: connections are lost in rollouts of overloaded machines (open)

**Found by** models running [rollouts of 400 machines](fleet-rollout.md#400-machines), which lost 48 to 4,780 connections, 335 of them by a reset.

## Overload loses as many without a drain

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

## Still open: a target with a lossy link

The 400 machines also had lossy links. In the simulator, a drain to a node whose link to the router is lossy ends safe to stop, and then loses connections that the source would have kept:

| Mode | Loss on that link | Lost of 40, in four seeds |
|---|---|---|
| `relay` | 45% | 1 to 5 |
| `relay` | 60% | 13 to 20, and one drain was refused |
| `relay` | 75% | None: all four drains were refused |
| `direct` | 45%, 60% and 75% | None; one, by a reset; and 1 to 13 |

**Cause.** Path probes and confirmations are repeated until one succeeds, so they show that a path works and not how well. Nothing shows that the 400 machines lost their connections this way.

**No fix was built.** It needs a loss rate for each path, from tens of probes before each drain, and a probe that a busy target answers late would count as lost and refuse a healthy drain.

**Test.** `known_issue_drain_moves_connections_to_a_node_with_a_lossy_link`.
