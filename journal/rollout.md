# What a rollout checks, and what stops it

A rollout stopped for the wrong reasons and went on for the wrong reasons. At 400 nodes it failed at its first timeout, and a
scale-in stopped it as a bad release. Yet it restarted nodes that an operator had drained, and installed a certificate for another name everywhere.

## An operator's drain

A restart ends a drain, so a held node cannot be patched. The difficulty is to tell the rollout's own drain from an operator's.

| Option | Result |
|---|---|
| Patch the node, and drain it again | Its new process takes clients first. Used only for a request that arrives during the command |
| Reserve the node, as `upgrade` does | Free of races, and works with 0.1.1. But `undrain` could no longer cancel a rollout's drain. Not built |
| **Record the process, state and drain that the rollout left, and let the node count other requests** | Chosen. With 0.1.1 it misses only a `drain` that joins the rollout's own |

## New clients

| Option | Result |
|---|---|
| **A real handshake from the rollout** | First rejected, because it seemed unable to choose the node. But routers decode the ID of an Initial packet too, so the node issues one for it. It closes instead of sending its Finished, so it needs no client certificate and no application sees it. Without a route to the service address it is skipped |
| **Compare the node's settings before and after** | Finds a change at the first contact with the new process, without any traffic. 0.1.1 reports none |
| **Read the node's handshake counters** | Finds any cause in any release, but only after 16 clients have failed. An unpatched node is the control |

Nobody tells a server which CAs its clients trust. So a chain must lead to the CA at which the old one ended, identified by name and
key identifier. If this machine's CAs accepted the old chain, any of them will do. Without key identifiers, a new certificate needs `--ca-certificate`.

## Slow sites

The concurrency halves once for each wave with a failed or harmful drain, and grows by one with each good drain. At first every
successful drain counted as good. On a saturated site, the repeated drains of nodes that were already empty then took it from 20 back to 38,
although they took up to 20 s. A drain of over 10 s now leaves it unchanged.

## Measurements

`experiments/local-fleet` with 50 connections on each node and a restart of 1.3 s, on 16 shared cores. The nodes are the same build
in all rows. Each row is one run, without a figure for stolen time.

| Nodes, at once | `rollout` | Time | Its CPU time | Handoffs for each connection | Lost |
|---|---|---|---|---|---|
| 100, 10 | 0.1.1 | 22.3 s | 2.1 s | 1.10 | 0 |
| 100, 10 | This one | 21.6 s | 4.0 s | 1.11 | 0 |
| 400, 40 | This one | Unfinished at the run's timeout | | | 8,825 of 20,000 |

A wave takes 2.2 s, of which the drain is 0.35 s and the restart 1.3 s. The rollout's CPU time is spread over TLS handshakes and polls,
which are now 25 ms apart instead of 50. 400 nodes saturated the cores: most of the first drains timed out, and were repeated.
So the shared writes of the state file and the disjoint first targets, which matter only at that size, have no measured gain.
