# The registry, and evictions

**Problem.** A machine that lost power needed an operator. Its clients timed out, and until `declare-dead` a third of a three-node site's new rooms failed.
No member could tell a dead node from its own isolation, so none could evict one.

## The library

| | `raft` 0.7.0 (chosen) | `openraft` 0.10.2 |
|---|---|---|
| Upkeep | Last release in 2023. It needs `protobuf` 2, and a `protoc` that its build dependency bundles | Better: current releases |
| Simulator | No I/O and no clock. Only its election timeout is random, and can be set before each tick | Tasks, channels, timers and a generator behind a runtime trait, whose `now()` takes no argument |

`openraft` would need our own executor with a thread-local clock for each simulated member. That was judged from its manifest and traits, and not built.
`protobuf` 2 parses only messages that the site key has authenticated.

## Decisions

- **A replica's ID belongs to its disk.** An empty disk is a new replica, which joins as a learner. A new ID for each process needs no disk at all, but
  a power failure of the site then needs a recovery protocol of our own, which would be consensus again.
- **A copied file counts as lost.** Its checksum covers its inode and birth time. Restarted seeds with an old file have the inputs of a real restart, so nothing inside the file can tell.
- **The leader registers what it hears.** Members propose nothing, so a join does not wait for a quorum, and nodes of 0.1.1 are registered too.
- **Members pull.** One request renews the lease and fetches the changes. As learners, 475 members would each get every append and heartbeat.
- **A draining voter hands over its vote** before it is safe to stop. So `rollout` knows nothing of voters. Five voters that drain at once take under 0.2 s in virtual time.
- **Heartbeats still carry proofs of death.** They must work without a quorum, and 0.1.1 needs them. So the registry replaced only the list of nodes on disk and the
  rule for pending declarations. The design review expected to delete 2,400 lines; that needs the end of support for 0.1.1 and a quorum for every proof.

## Leases without a quorum

A node must stop its groups before its eviction, but a lost quorum must not stop every group. Both follow from the rule that silence evicts nobody while over a
third of the site is silent: a node that finds that many others without a leader has a lease from them.

A test with random kills, pauses, partitions and lost disks compares each eviction with the node's lease at every step. It found three errors in the first design:

| Seed's history | Error | Fix |
|---|---|---|
| An evicted node returns while the site has no leader | The others' confirmations revived its lease | They only extend a lease that has not ended |
| A node restarts on the smaller side | It confirmed, but the leader did not count an unregistered process as silent | Only registered nodes count |
| A node confirms, and then crashes | The leader stopped counting it, while the lease from it still ran | It counts for one more timeout |

Afterwards 600 seeds passed. Reading found a fourth: one of two voters took itself for indispensable, although its log could hold the addition of a third.

Two errors only cost time. A new voter ignores a transfer of leadership until it has applied its own promotion, and knew no addresses before its next tick.
Together they made a handover take 0.5 to 0.9 s.

## What else could go

Each mechanism that tells members of processes was switched off in turn, under 80 tests with the registry and 56 without it, which stands for a lost quorum or release 0.1.1.
Two of the 56 need the registry, and are not counted.

| Mechanism | Tests that fail without it | Decision |
|---|---:|---|
| A leaving node lists the silent processes | 0 | Deleted |
| A node asks routers for the silent processes | 0 | Deleted. 0.1.1 still gets an answer |
| Members tell a node of its silent interim node | 0 | Deleted |
| Neighbours repeat the silent processes | 0 | Kept: it covers those three without a quorum and in a rollback, and repairs a lost answer to a join |
| A listed node that never answers counts as silent | 0 | Kept for the same cases |
| Neighbours repeat the dead processes | 1, without the registry | Kept |
| A leaving node passes on the drained processes | 1 | Kept: the registry lacks their ranges of IDs |

## Traffic

Messages a second among 400 nodes and 80 routers, in virtual time (`registry_of_400_nodes_sends_little_during_their_start_a_rollout_and_an_outage`):

| | site | median member | leader |
|---|---:|---:|---:|
| Steady | 1,860 | 2 | 930 |
| All start within 4 s, worst second | 8,025 | 6 | 3,895 |
| The same while relays passed on every page | 11,074 | 10 | 3,919 |
| 40 nodes drain, with all voters among them | 4,382 | 3 | 1,484 |
| They restart | 4,595 | 4 | 2,230 |
| No quorum | 480 | 1 | |

A snapshot is one message of at most 64 kB, which holds about 1,000 processes by a count of bytes, 256 of them retired. A larger site keeps its first voters, and cannot replace them.
