# Rooms beside a silent node

**Problem.** Each shard of group names had one leader. When it fell silent, no other node could know which of its names existed, so they all failed until a
proof of death. A default eviction takes over two minutes, and rooms should work again within a second.

| Option | Why not |
|---|---|
| Names in the registry | A quorum write for each creation and end, about 1,000 a second at 400 nodes, and no creation without a quorum |
| A backup for each leader | After a partition, each of the two can take the other for dead. Deciding between them is a consensus of its own |
| Each holder publishes its names to a witness | A round trip in each group's handoff, and the witness must be replaced without its holder |
| **Three lanes (chosen)** | |

A **lane** is the existing directory, whose state machines and model checks are unchanged. It acts as a lock on a name, and a creation takes two of three.
Any two pairs share a lane, so this needs no clock and no registry. A worker asks one lane first, because simultaneous joins of a new room would otherwise split the three.
Of two workers with one lane each, the one with the later lane yields.

**Cost.** A creation takes 10 messages and two round trips, instead of 4 and one. Each change of members causes about three times the recoveries.

**Result.** In the simulator, a three-node site that loses a node fails no join, and none takes 0.5 s. With `CreateWithOneGrant`, the fault test finds a second group.

**Wrong guesses.**

- A live node took over the silent leader's shards, as before. That recovery cannot finish, and workers asked it first, so those joins lost 50 ms. Now no shard changes its leader while a node is silent.
- A stale location was corrected lane by lane, at 500 ms each. The holder now asks all lanes together.

**Limits.** Two nodes cannot have three leaders, so half of their shards depend on each (KB546). Release 0.1.1 knows only the first lane, and a site with such a node uses only that.
A node that falls silent just as the first such node returns in a rollback could miss that change.

## A node that starts beside a silent one

It used to need the silent node's consent ([KB141](bugs/kb141-peer-beside-silent-node.md)). Now a recovery finishes only within 2 s of the leader's latest copy of the registry, and asks
every process in that copy. So 2 s after its own registration, a new node knows that the silent one cannot overlook it. The cost is that no recovery finishes without a quorum.

## Joins during faults in 0.2.0

| event | joins |
|---|---|
| a site starts, or all its nodes restart at once | wait for 1 s, the first time until every address in `site.seeds` is up or among the last 64 removed ones, and until every node of the [registry](../docs/registry.md) is up, proven dead or evicted |
| a drain or rolling restart | wait until the group has moved. After 1 s of that, the group moves ahead of the others and of `handoff.drain_duration` |
| a node is [no fit target](../docs/targets.md) for the joining connection's node | fail for its groups, without a freeze. With `list_dependencies`, a node is checked again every 2 s while joins go there, and a first join waits up to 0.4 s for that |
| a node is cordoned, overloaded or, for its own clients, full | still reach its groups |
| a new member acknowledges nothing for 0.7 s | move a group of up to 32 to that member's former node, unless that is cordoned or no fit target. A larger group admits a member from another node only once its client has answered, so that one returns alone |
| the link between two nodes is cut, and one of them has started since, or they had no key yet. A node links in advance to only 32 others | between those two take about 0.1 s longer, because their key needs a direct connection and so the joining connection moves through a third node. They fail if no node has a link to both. Messages between the two are not delivered until the link works |
| a node is paused, cut off or off | fail for its groups. Other names work, unless a second of their leaders leaves meanwhile, or the site has only two nodes. A node that starts meanwhile takes groups after 2.5 s |
| it is proven dead or evicted | create its names again |

A drained node stays among the processes that may hold a name until nothing else keeps it from being safe to stop, or until 1 s before the deadline
of a shutdown. So it can take a group back while another node is silent. If it loses power before then, it is a silent node itself.
