# Defaults that could lose connections

Every warning and caveat in the docs, the help texts and the configuration was read again, with one question: does the default lose data, give a wrong
result or leak a secret?

## Retiring a connection ID key

`keys retire` edited a file and printed a warning. The guide asked for a rollout and an idle timeout first, which was needless, because a reload already
asks every client to replace its IDs, and insufficient, because a client may ignore that request. `keys activate` had the same gap: a member that had not
loaded the new site key rejected every datagram of those that had activated it.

| Option | Assessment |
|---|---|
| A node refuses a reload that drops a key in use | Routers hold no connection state, so they cannot. A restart would bypass it |
| Record the time of activation, and refuse for one idle timeout | Says nothing about members that have not reloaded, or clients that keep an ID |
| Count packets by config ID on the routers | Misses a client that is silent now and returns later |
| Store each ID's config ID in the snapshot | Exact, but an older release would drop the field in a handoff |
| **Count connections whose latest ID rotation is unfinished** | Needs no new state, because a reload and a handoff both start a rotation. It also counts a connection for a round trip after any handoff, which only delays the step |

One pass over the nodes can miss a connection that moves from a node not yet asked to one already asked. The command makes two passes, and requires that no
node activated a connection between them. Routers have no admin API, so heartbeats carry a 32-bit hash of each keyring, which adds 10 bytes.

`keys` also left the copies in `site/node-N/` behind, so the next copy of such a directory put a retired key back on a machine.

## SIGTERM to every node

A tool that restarts a service on all machines at once made every node announce `draining`. Each then saw no target, and closed its connections after 500 ms.
The same happened to the second node of a pair while the first was restarting.

| Option | Assessment |
|---|---|
| Ignore SIGTERM when too few nodes would remain | The supervisor sends SIGKILL, and clients get no close |
| Only wait for `drain.timeout` | Saves the pair. With every node loaded, none exits, so none returns |
| Restart one node at a time, by server ID | 40 restarts do not fit in 30 s |
| **Wait, and let the highest IDs serve again until their capacity covers the draining nodes** | Two rounds if the load fits on half of the site. Those nodes carry up to `limits.max_connections` meanwhile |

Twelve nodes with 400 connections on one busy machine, in the dev profile, each started again 1 s after its exit. Three alternating runs:

| | before | after |
|---|---|---|
| connections lost | 400, 399, 400 | 0, 0, 0 |
| largest stall of a moved connection | | 21.7, 18.8, 16.8 ms |

The cost: stopping a whole site that still has clients takes `drain.timeout`, not 0.5 s.

## Smaller findings

| Default | Change |
|---|---|
| SIGHUP, which reloads nodes and routers, killed a connector and all its sessions | It is ignored |
| A gateway site from `init` let any web page reach its backend, also one on a private network | `init` writes `allowed_origins`. At first a file without the key behaved as before, so that an upgrade would not lock out players. That left hand-written files open, so a missing key now denies, and `allow_any_origin` is the explicit way back |
| Errors quoted `authorization.url`, which may hold a password | They name only its scheme |
| systemd killed a node after 60 s, whatever `drain.timeout` was | The node sends `EXTEND_TIMEOUT_USEC` |
| A rollout succeeded without a word about a node that was down | The report names it. Failing would block every patch until one broken machine is repaired |
| An empty `private_key` got the advice to run `chmod 600` on the directory | The message says that it is a directory |

Left as they are: `drain` exits with 0 when a target's death lost a batch, because the node is safe to stop, and SIGTERM ends a connector's sessions, because
no other process can take its sockets.

## Edge cases of settings in 0.2.0

| key | default | meaning |
|---|---|---|
| `site.seeds` | none | Site addresses of a few members, as `IP:PORT` or `HOST:PORT`. One live seed is enough to [join](../docs/routing.md#membership). A name is resolved at the start, to all its addresses; if none resolves, the start fails |
| `site.eviction_timeout` | twice `transport.idle_timeout`, plus 10 s | The silence after which the site [evicts](../docs/crashes.md#eviction) this node. At least `"1s"`. A router's applies to the nodes without one |
| `tls.certificates` | | PEM chains and keys that clients see. A client gets the first that fits its SNI and signature schemes; the first is the default. An expired or unusable one is logged and skipped, unless all are. A reload then keeps its unexpired previous version, applies the rest, and fails only if the entry is new or was kept |
| `limits.retry_threshold` | 1024 | With this many handshakes in progress on a worker, a client without a token must first answer a Retry packet. From half of it, all but one client in 4 ms must. 0 means always; at most 2048 |
| `drain.balancer_quiet_period` | `"1s"` | In `direct` mode, how long no client packet must arrive before the node is safe to stop. After SIGTERM it grows to up to 6 s if packets are sparse |
| `handoff.drain_duration` | `"0s"` | Slows a drain to this time, which is at least 1.5 s for the gateway; [spare capacity](../docs/capacity.md) sets its pace otherwise. A worker with under 2,400 connections finishes sooner, and one with over 12,000 later. It does not pace a group that a join has awaited for 1 s. It delays no handoff into the last 5 s of a drain's timeout, or into the second half of a timeout under 10 s |
| `handoff.stall_budget` | `"210ms"` | The longest freeze. A connection stays if what [cannot be copied first](../docs/large-connections.md) is predicted to need over two thirds of it |
