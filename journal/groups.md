# Groups: rooms that move whole, and one room for each name

## The problem

A room relay on the library, with 20 clients in four rooms, kept every connection through a drain, but delivered only 55
to 80% of its voice afterwards, because the members went to different nodes. With default placement it delivered 27%
without any drain. Members need one worker, an atomic move, and a way to find their room from any node.

## The move

| option | result |
|---|---|
| a batch flag "all or none" over the members' entries | needs READY verdicts for thousands of entries, a limit above 128, and a rule for units in credit, pacing, retries and the scheduler |
| **one entry whose snapshot bundles the members' snapshots** | an entry is already accepted or refused whole, so the state machines and their model check did not change |

Only redirects, counters, the limit of a rebalance and confirmation look inside an entry. A member goes through the same
freeze and restore as a lone connection.

`Application` cannot gain an associated type without breaking existing applications, and `Event` is not
`non_exhaustive`. A group is therefore a trait object, and `Notice` a second event type.

A connection's callback has borrowed that connection, and a fan-out borrows all members. `send_to_group` copies the message
to a queue that the worker empties before it sends. That also makes the move simple: members can be activated one by one,
with their held packets, before their group runs. The queue must be empty at a freeze.

Wrong guesses:

- **A group can be confirmed as one key.** Seeds 1169 and 2125 drain to a node whose replies are dropped. A member left its
  room there before the room was recalled, and timed out. The source now follows each member, a member answers for its whole
  group while it is in one, and joins are confirmed too. A first fix kept an unconfirmed connection from moving on at all, which
  stranded a joiner that arrived just after its room had been recalled (seed 11451).
- **A delay at a member shows a fault on that member's path.** It can be on the speaker's (seeds 235, 815, 1276). The checker now
  times each member's own chat messages. `load` and `bench` still time every frame.
- **Only drains have handoffs in doubt.** A join is one too (seeds 802, 973, 1348). The history now records unanswered joins.

## The freeze of a large group

The room of 1,000 misses the target of 10 ms. A group's callback reaches every member, so no member can run on the target before all
have arrived, and the freeze is linear in their number. Restoring members after the activation would only rename that time.

This is the CPU time of each phase in ms, from `perf` on a busy machine, for one room alone. Encoding and restoring overlap.

| build | freeze | encode | restore | prepare | activate |
|---|---|---|---|---|---|
| `5c69738` | 5.1 | 13.3 | 21.9 | 1.4 | 1.0 |
| The snapshot is built when it is encoded, only scheduled members are served, memory is touched in advance, and buffers are zeroized in bulk | 2.2 | 10.0 | 16.9 | 1.7 | 1.3 |
| The target also derives the keys before the freeze | 1.9 | 9.8 | 11.3 | 1.2 | 0.7 |

The machine's load differed between the rows, and the last row's restore took 14.3 ms an hour later. The changes of the second row were in one
build. The remaining profile is flat: varints, `memmove` and the allocator have 4 to 15% each.

These are the largest freezes in ms on an otherwise idle machine. An asterisk marks a run in which its host withheld cores.

| build | the rooms run | one room alone |
|---|---|---|
| `5c69738` | 36, 29, 20, 26, 40 | 51\*, 33, 25 |
| The changes above | 24, 18, 25 | |
| Slices of 1.2 ms instead of 0.3 | 23, 21, 21 | |
| Other handoffs of both workers wait for the parts, `982c3eb` | 85\*, 24, 16 | 16\*, 20, 21 |

- Two runs of the second build on another machine froze for 9.8 and 11.6 ms. We blamed the difference on concurrent handoffs. That was wrong,
  because the room alone takes as long, and the cause is not known.
- The first version derived the keys twice, because a member's snapshot did not name its copy. No test failed. The mutation `UseStaleDerivedKeys` now
  fails only if derived keys are used.
- The target acknowledged a chunk on arrival, so the source could freeze while it still derived keys. An empty chunk now ends the first pass,
  and is acknowledged only after the earlier ones are processed.
- A larger window for the parts changed nothing at a round trip of 30 ms (72.7 ms in the simulator), because rate probes have opened it by then.
- A group's own state is now copied like a connection's. For 4 MB the freeze fell from 28 ms to between 4.2 and 5.5.

### A second pass, on a newer processor

One room of 1,000 moved back and forth between two nodes of one worker, nine or ten times in a run, under `perf`. The phases are means, in ms.

| build | freeze | encode | restore | prepare | activate | whole freeze, median and range |
|---|---|---|---|---|---|---|
| `f22cd66` | 2.7 | 7.0 | 10.8 | 1.2 | 1.2 | 19.6 (13.4-23.0) |
| **A codec generated from the schema**, `b1230c6` | 1.8 | 3.8 | 6.2 | 0.7 | 0.8 | 10.9 (8.8-15.5), and 9.0 (6.3-11.5) without `perf` |
| Prefetches in the checks, the restore and the activation, and one copy less | 2.7 | | 8.1 | | | 15.3 (11.5-22.3) |

- **The host's speed changes more than most gains.** Phases that the codec does not touch are a third shorter in its row. Scaled by that, encoding the
  bytes fell from 2.4 to 1.1 µs and decoding from 3.3 to 1.9, which is a fifth of the two phases. Unscaled, they were 3.7 and 5.0 µs. The third row's gain is not resolved.
- prost computes a message's length again at each of five levels, and its decoder needed reference-counted buffers to leave no secret behind. The generated codec writes
  backwards and reads slices. A property test compares it with prost.
- In a timeline of the rooms run, the target served other clients for 3.5 of the restore's 11 ms, and page faults took 0.5 of the preparation's 1.6. The longer slices are therefore
  now kept, and slots are allocated with the keys. The host withheld three cores in the runs that should have shown their own gain.
- What remains is cache misses on about 5 kB of new memory for each member.

The same timelines showed three causes of stall *after* the activation:

| cause | cost on the target | fix |
|---|---|---|
| Each of 1,000 queried members polled 16 others for its group | 4.3 ms in the first 30 | One answer for the group in each query, and probes only for those 16. All confirmation work fell from 6.4 to 2.5 ms |
| Credit counts twice, so the target seemed busy, and balancing visited all of its 8,000 connections | 2.5 ms, before the room's first packet | It visits 512, and waits a load window after an arrival |
| A first directed move, such as a recall, used no copy | The whole state inside the freeze | Its credit decides |

**The rooms run still misses both targets.** Its largest freezes were 15.7, 30.3, 15.2 and 12.4 ms, against 14.8 and 20.6 for `f22cd66`, and its p99.9 stalls 31, 50, 33 and 25 ms,
against 22 and 32. Only the last run of each was back to back, and other jobs shared the machine, so these runs show no clear gain.

Not built:

- **Sending only what changed.** Recovery and streams change between any copy and the freeze, because such a room has 25 events a second. They were 55% of the
  restore, so restoring the other sections early would gain less than half, and the freeze would still be linear.
- **A freeze that does not depend on the size.** Members would have to move one by one while the group runs, and `Members::access` lends out a member's state at once.
- Restoring on several threads, and leaving packets that carry only datagrams out of the snapshot.

## A starved host

One rooms drain on a host that withheld four cores took 7.7 s, stalled 2.7 s and lost 51,876 frames. Real-time threads that took 20% and 42% of every core in
bursts of up to 40 ms gave stalls of 0.18 and 0.64 s, without a loss. Stopping only the router reproduced it: 3,500 members, and one router thread that runs 40% of the time.

The router's cost is per packet, and nothing slowed the nodes. Its queue and its socket buffer hold 40 MB, which is over 2 s of replies, and the socket then dropped them.
Late ACKs add probes, and a drain adds a packet in each direction for every member. In `direct` mode a worker that is behind sends a member's frames in one packet, so it recovers.

| option | largest stall, s | frames lost | messages a second |
|---|---|---|---|
| `f22cd66` | 2.9, 8.4, 6.2 | 108, 192,438, 23,889 | 68,000 to 122,000 |
| A worker times each router thread with an echo, and spaces a connection's packets by the delay above 20 ms | 0.45 | 0 | 176,000 |
| **The same, with an interval that rises gradually and decays** | 0.34, 0.54, 0.46 | 0 | 169,000 to 185,000 |

The damping did not change the largest stall, which still exceeds 300 ms at this overload. The drains took 0.6 s instead of 0.6 to 6.5.
A connection's own round-trip time would show any bottleneck, but a route change or a radio link would then delay voice for no gain. A smaller buffer would only drop earlier.

## A large room's worker

Three speakers in the room of 1,000 cause 150,000 packets a second, which is about a core with kernel sockets. Handshakes on its worker timed out.

| change | `standalone`, with 15,000 members |
|---|---|
| none | 8 workers did not get all clients connected, nor did 6 on the fast path |
| A busy worker passes groups to another of its node, and a fan-out prefetches its members | 10 workers failed once, and twice had a p99.9 delay of 44 and 283 ms |
| The worker reads input after each 96 turns, not after a whole fan-out | 15, 18 and 16 ms |

Handshakes still timed out in two runs on the newer machine: a worker sent 96 packets for each 32 that it read, so ACKs could queue up. It now takes 32 turns in `direct` mode.

### CPU, delay and memory

Each member needs a packet of its own, to its own address, so GSO cannot batch a fan-out. In a profile of `standalone`, `sendmmsg` had 62%, of which 27 points
deliver the packet to the client. The fan-out had 6%, and building and encrypting packets 8%. About 17% went to ACKs that `SO_REUSEPORT` gave to the worker of the
handshake, which forwarded them through a socket. These are single runs of `standalone:8`. quinn took 18.3 µs, so the target is 7.3.

| change | CPU, µs | delay p50, ms | packets for a message, up and down | |
|---|---|---|---|---|
| None | 10.2 | 2.08 | 0.32, 1.09 | |
| **Workers forward in memory** | 9.3 | 1.73 | 0.32, 1.12 | Kept. Each further row adds one change to it |
| **32 turns instead of 96** | 9.4 | 1.57 | 0.33, 1.11 | Kept |
| [A packet for each member at most every 18 ms](../experiments/fan-out.patch) | 8.0 | 5.82 | 0.32, 0.86 | Dropped for its delay |
| Fewer ACKs from the fourth packet of a run on, and one probe instead of two | 9.8 | 2.59 | 0.25, 1.10 | Dropped. The generator was late in this run |

On the fast path, user space has 1.8 of 5.8 µs, and delivery to the clients' sockets 2.8. The target of 4.6 would leave 0.6 µs for user space.

A count of live allocations found 7.3 kB for a member: the connection 1.9, three packet keys 1.8, and records of sent packets and frames 1.1. The resident size was
9.1 to 10.0 kB, by the allocator's rounding and by what the joins had freed. Three changes followed: an empty queue of records shrinks to 8, the connection fits a size
class of 1,792 bytes, and a free list of small blocks keeps 256 KiB instead of 2 MiB. The last gave 9.1 kB by itself, beside 9.1 to 9.9 without. Deriving the next read key
on demand would save 0.6 kB, but RFC 9001 §6.3 forbids its timing signal.

## What a match server found

An outside crate with group state, timers, a deferred accept on tokio and messages between nodes ran with aioquic's WebTransport client, through a drain,
a rebalance, a rollout, upgrades in place and a crash, and beside a node of `8a0f9d9`. The rows from the third on came from reading the code, the independent check and the simulator.

| fault | cause | fix |
|---|---|---|
| `rebalance` failed after 30 s | No room fitted the limit, or a worker's share of it | Each worker in turn gets the whole limit, and then the drain ends |
| A rollout lost messages, and took 7 s instead of 0.6 | Senders kept a stopped node as the receiver's location, and an attempt is bound to one process | No attempt starts to a drained node |
| A crash of a large room's former node reset its members | Their lists of earlier owners were swept between the parts and the OFFER | The list is recorded with the OFFER |
| Joins failed at peak | They needed the spare capacity that placement needs | A join has no cost, like a handshake |
| Joins failed forever (seed 4213817) | No process that had heard a crashed one was left, so `declare-dead` proved nothing | A node that leaves tells its peers about silent processes |
| Joins failed while the room's worker was 10 ms behind | It answered no request for credit | A request says that it has no other target |
| A large connection was lost after a RELEASE | A retry of its join started a second copy, whose end removed the first | One copy for each join, and only running units are sealed |
| A drain to a node that was not enrolled froze its rooms for 30 s | Only the restore refused them | Enrollment is a dependency in the plan, and credit needs it |

## The name

Nodes keep nothing on disk, membership can be wrong, and every node is restarted weekly.

| option | why not |
|---|---|
| ask every node at each creation | 800 messages for a creation at 400 nodes, and a lock against simultaneous creators |
| the owner by rendezvous hashing over the members | two sides of a partition compute different owners |
| leases | a paused node's rooms must survive, and a clock would enter the safety argument |
| a Raft or Paxos group for the names | its members' promises do not survive a restart without a disk. It would also need a write in each handoff, or it would free the name of a room that left a node just before that died |
| one registrar that moves like a group | while it is silent, nobody in the site can join |
| **homes that rebuild their shard by a census** | chosen |

The holders are the truth, and a home is a cache that knows when it is complete. Each worker promises the highest ballot
that it has seen, reports its groups of that shard and every later arrival, and accepts grants only under that ballot.
Every live worker takes part, so no quorum is needed and a restart loses nothing. A handoff does not wait for the directory.

The price is unanimity. A silent node blocks each census that starts while it is silent, and each enrollment. Censuses
therefore run when a home changes, not at the first join, so a silent node at first blocks only its own shards. A majority
for enrollment was considered: with a newcomer on one side, two crashes on that side then let the other side forget it.

### What the model checks found necessary

Each row is a mutation. The counts are the states that a breadth-first search visits before the second group appears.

| shortcut | counterexample | states |
|---|---|---|
| grant before the census is complete | immediate | 148 |
| one round | the group moves from a worker that has not answered to one that has | 108,003 |
| a death does not start another round | the group passes through a node that dies before reporting it. It needs two moves, so a first model with one did not find it | 571,863 |
| prepared groups are not reported | the source commits and dies, and COMMIT arrives after the census | 76,529 |
| accept a grant of an older ballot | the new home has not counted it | 1,341,061 |
| enroll without every acknowledgment | two newcomers miss each other | 428 |

Without mutations the registry passes 2.9 million states with a change of home, two moves and a crash, and the roster 0.9
million with three restarts.

The random test of whole sites found a bug of liveness that the models cannot show. A node took a shard during a partition,
collected some promises, and restarted. Those workers then asked a dead home forever, and the rightful one never heard of
the higher ballot. A query now carries its sender's promise, and also goes to the home that membership names.

A drained node that heard nobody once reported safe to stop with no other node knowing that it had left the roster (seed 5557).
It now needs one acknowledgment.

### What cannot be had

If every seed restarts while it is cut off from the nodes that hold groups, nothing tells that from a first start. A new site
therefore waits for all seeds, and for 1 s in which other nodes would contact them. Excusing a seed that the founder has seen
leave or die looked harmless, and the model check refuted it within 4,046 states. A seed that is gone for good must
therefore leave `site.seeds` before the whole site restarts.

## Messages

Deduplication that moves with the receiver would put a table of senders into each snapshot. Instead an attempt is bound to
one worker, which gives it one answer for good, and only "not here" starts the next. That costs a round trip for each message
to one address.
