# Zones, and draining routers

Two sites behind one anycast address lost all 900 connections when the route moved. One site over both data centres lost none, but placed 631 of 1,200 clients
in the wrong one. And a router could only be stopped, not drained.

## What prefers the zone

| Decision | Choice | Why |
|---|---|---|
| New handshakes | The own zone while one of its nodes has 3% spare, and then all nodes by weight | The announced weight already has hysteresis. It ignored the connection limit, so a zone that was full by its limits still had "room". The limit now counts as a resource |
| A full node | Passes the Initial packet to another zone | Equal hashing fills a zone's nodes at the same moment, before any heartbeat says so. A neighbour would refuse too |
| IDs of a stopped node | Still hashed over the whole site | Idle connections are registered at the node that this hash selects, so all members must agree. The detour ends with the client's new IDs |
| Drains | The zone before a rollout's preferred target | That target is the node patched last, in any zone |
| Standbys | The zone before another rack | The reverse gave a zone of one rack a distant standby for every reply |
| Voters | Spread evenly, by adding a sixth and removing one | Spreading only at their choice left all five in the zone that had started first, or had not been evacuated |

## Reaching a router

| Option | Result |
|---|---|
| An admin API with a certificate | Every installed router would need new files, and a TCP port |
| An order in the registry | A drain would need a quorum |
| **A node passes the request on, under the site key** | Chosen. A holder of that key could already deny service. A command names the router's incarnation and its count of commands, so a late copy of `drain` cannot undo `undrain`. Only a hold goes to the registry |

Two routers that are drained at once each see no other. Returning both to `serving` would oscillate, so they stay `draining`, and only pass `/ready` again.

## When `drain --select` ends

Waiting for every selected router would deadlock an operator who withdraws the route after the command. Waiting for none would exit with 0 while a balancer still uses it.
So the router notes whether something requests `/ready` regularly. If so the command waits, and otherwise it says what is left to do.

**What we got wrong.** After each patch, a rollout waits until the balancer uses the router again, if that had clients. It first checked this just before each drain.
The distant router then had the near one's clients, never got any again, and the guide's rollout took 128 s. It now checks before the first drain.

## Measurements

Each row is an evacuation to a zone with a round trip of 30 ms. The kernel had no `netem`, so the real processes used the benchmark's TUN delay line.

| Run | Safe to stop | Largest stall | Lost |
|---|---|---|---|
| Simulator, 15,000 connections at a fifth of the reference rates, from 3 nodes to 2 | 0.93 s | 62 ms | 0 |
| Simulator, 239 seeds of 30 clients with the power-off and the return: both modes, rooms, replication | | Under 100 ms in 226, and [over 300 ms](bugs/kb756-rooms-stall-in-an-evacuation.md) in 5 | 0 |
| 240 such seeds before [KB755](bugs/kb755-router-is-ready-before-it-knows-the-site.md) was fixed, a third of them at 60 ms | | Over 300 ms in 115 | 0 |
| Real processes in `relay` mode, 30 clients, one run on two shared cores, with a generator lag of up to 17 ms and no figure for stolen time | 0.46 s | 78 ms | 0 |

The first simulator tests passed by the choice of their three seeds. Only the sweep showed KB755. No evacuation has run at full size on real machines.

## The rules in 0.2.0

Members with different `zone` [labels](../docs/configuration.md) are taken to be far apart, so one site can span data centres behind an anycast address.
A member without the label is near to all.

| Decision | Stays in the zone unless |
|---|---|
| A new client's node | No serving node there has about 3% spare. A node that is full passes the client to another zone too |
| A drain's targets | They lack room, or `--target` names others |
| A [standby](../docs/replication.md) | No other machine there can be one |
| The router for replies, once the client's own has stopped | None there has its service address |
| `rebalance` | Always |

A room starts on its first member's node, and later members move to it from any zone. A stopped node's IDs are hashed over all zones, which delays a client until it has new ones.
The registry's voters are spread over the zones, so a site of three keeps its quorum if one fails. [A zone can be evacuated](../docs/operations.md#8-evacuate-a-zone).
