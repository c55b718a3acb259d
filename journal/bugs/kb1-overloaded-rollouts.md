# KB1: connections are lost in rollouts of overloaded machines (partly fixed)

**Found by** models running [rollouts of 400 machines](../fleet-rollout.md#400-machines), which lost 48 to 4,780 connections, 335 of them by a reset.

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

## Fixed: a target with a lossy link

The 400 machines also had lossy links. In the simulator, a drain to a node whose link to the router is lossy ended safe to stop, and then lost connections that the source would have kept:

| Mode | Loss on that link | Lost of 40, in four seeds |
|---|---|---|
| `relay` | 45% | 1 to 5 |
| `relay` | 60% | 13 to 20, and one drain was refused |
| `relay` | 75% | None: all four drains were refused |
| `direct` | 45%, 60% and 75% | None; one, by a reset; and 1 to 13 |

**Cause.** Path probes and confirmations are repeated until one succeeds, so they show that a path works and not how well. Nothing shows that the 400 machines lost their connections this way.

With real processes, 200 clients and random drops by nftables, `drain` exited with 0 and lost 106 at 50% and 197 at 60% in `relay` mode, and 54 at 70% in `direct` mode. Without a drain, 60% lost none.

**Fix.** A [loss check](../../docs/targets.md#judging-a-target) numbers its probes, which tells loss from lateness, and compares the target's link with the source's. Those three drains are now refused, and lose nothing.
With a third node the drain uses that one, also if the router and the targets run an earlier release. In 600 simulated drains with 30 to 85% of loss, no connection was lost.

**Attempt, which was not kept.** A check of every target before its first handoff, and every 500 ms after, delayed each healthy drain, and its probes took CPU time from overloaded nodes. Eight existing tests changed their result.
So a check starts only once a path check has lost a probe, or while the drain waits for its last packets.

**Tests.** The simulator's `lossy_targets`. `drain_leaves_no_connection_on_a_node_with_a_lossy_link` was the expected failure.

**Cost.** No format or message changes. A drain whose only target loses over about 21% in each direction is refused, after 0.5 to 1.5 s. A healthy drain sends about 16 more datagrams for each target and relay,
during the 20 ms for which it waits anyway. A drain with `--limit`, and a dry run, take that much longer. Neither was measured.

**What remains.** SIGTERM with only a lossy peer still uses it, and loses some connections there: 1 of 200 at 25%. Joins must go to their group's node, and balancing moves stay on one node, so neither is checked.
The cause of the losses on 400 machines is still unknown.
