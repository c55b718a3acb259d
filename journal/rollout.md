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

## The rules in 0.2.0

For each node it drains, runs `COMMAND` with `sh -c`, and waits until a new process of that node is
ready. The command's environment has `QUIC_HANDOFF_SERVER_ID`, `QUIC_HANDOFF_HOST` (the node's IP
address) and `QUIC_HANDOFF_ADDRESS` (with the port).

Each node drains to one that has just been patched, and is empty. So connections of the first `N` nodes move twice, all others
once, and the last `N` nodes end up empty. `--timeout` and `--on-timeout` apply to each drain. With `--in-place` nothing is drained,
and `COMMAND` [upgrades the node in place](../docs/upgrades.md). `--router-exec` then does the same for each [router](../docs/drains.md#routers), one at a time, and waits until its balancer uses it again.

| event | result |
|---|---|
| An operator has drained or cordoned a node, before or during the rollout | It stays so, is not patched, and is reported as `held`. `--in-place` patches a cordoned node, and keeps the cordon. A request during the node's own `COMMAND` is repeated on its new process, and stops the rollout |
| An unpatched node is down | The others are patched |
| A node drains and stops, as in a scale-in | It is reported as `stopped`, which is no failure |
| An admin call times out | It is repeated for 60 s |
| A drain times out, or is refused beside others | It is repeated, up to 8 times |
| A quarter of the latest drains fail or harm clients, or overload spreads | Half as many nodes are patched at once, and one more after each good drain |
| A target falls silent | Later drains avoid it. A patched one counts as unavailable. With `N` of those, or two such machines, the rollout waits, and stops after 60 s |
| One machine fails: its nodes fall silent, or several stop at once | The others are patched, and the losses are reported. A second machine stops the rollout |
| New clients could not connect to a patched node [as before](../docs/drains.md#rollouts) | It is cordoned, and the rollout stops |
| A drain loses connections for another reason, or a target fails its clients | The rollout stops |
| `COMMAND` fails, or the node is not ready within `--restart-timeout` (10 minutes) | The rollout stops. A process that has not restarted stays drained, because `reboot` returns before it takes effect. `--no-restart` undrains it |
| A patched node dies, restarts, or is no longer a target for 10 s | The rollout stops. With `--on-timeout close` it need not be a target |

The exit status is 0 if every node was patched, has stopped, or is left out with `--skip ID`. Otherwise progress stays in
`rollout-SITE.json`, or in `--state-file`, and the same command resumes. It first reports what an interrupted run had not, and refuses if a patched node is
down, or the node at which it stopped is silent without a drain or a [proof of death](../docs/crashes.md#proofs-of-death). If the command, or the release that it installs, has
changed, pass `--resume` to skip the patched nodes, or `--from-start` to patch them again, as in a rollback.

A second rollout with the same configuration file is refused. Only `drain.min_serving_nodes` coordinates rollouts from different machines.

### New clients

A patched node must keep its server names, ALPN protocols, service addresses and client CAs, and must not start to require a client
certificate. Each name's chain must be valid for a server, and lead to the same CA, or from one that this machine trusts to another. A private CA must be shown by its certificate or key identifier. An RSA, P-256 or
P-384 key must stay one of those. `--ca-certificate FILE` names the CAs that clients trust instead, and `--allow-handshake-changes` accepts any change.

If this machine reaches the service address, it starts a handshake with each node before and after its patch, which must still succeed and allow streams. No application sees it.
A node also fails if nine in ten of at least 16 handshakes fail or are refused on it, but not on an unpatched node. Only that is checked from or to release 0.1.1.
