# Replication's data path

How a worker finds its changes, what waits for the standby, and what that costs. [snapshot-format.md](../docs/snapshot-format.md#the-replication-log) has the records.

## Decisions

- **An entry is a consistent cut of the worker.** It has every changed connection and group, and is written after the groups' requests are handled.
  So a group, its members, their timers and the order of events need no record of their own, and one number gates all output.
- **Deltas are differences, not a journal of operations.** `LoggedState` has the logged value of about 50 fields, and a delta has those that differ.
  The transport's other code only sets one flag, and a change that it misses is still in the next delta. The price is that a delta visits every open stream.
- **Rare changes use the handoff's snapshot,** without its streams and sent packets. A takeover builds an ordinary snapshot, and activates it like that of a handoff.
- **The standby only appends bytes.** It decodes only the groups' headers before a takeover, so a state that crashes its owner cannot crash it. The owner starts a replica
  again when the deltas are four times as long as its first records.
- **Datagrams write nothing.** A record reserves 1,024 server packet numbers and 96 of the client's. A successor sends above the first range, and counts it against the AEAD limit.
  The second is small because a successor must be able to expand the client's truncated numbers.
- **Every callback passes `ConnectionHandle::run_callback`,** and every packet `Log::check_connection`. The design's `ConnectionTable::modify` would have marked each read too.
- **A successor is unprotected** until its client has repeated the input that may have crashed the owner ([KB582](bugs/kb582-unprotected-after-two-takeovers.md)).
  With the design's one takeover a minute, two failures of different machines would have lost every connection. The probation does not move with a handoff.
- **The gateway uses the same log.** Its link's frames wait for the commit. [The connector as the standby](connector-as-standby.md) was measured.

## What the tests found

`takeovers_at_random_steps_are_invisible` runs quinn with loss and a crash at random steps. `TAKEOVER_TEST_SEEDS` sets its number of seeds.

| stall | cause |
|---|---|
| a sender stayed blocked | a window update was due but not sent, and the successor knew only the raised limit |
| the client was never heard again | [KB565](bugs/kb565-skipped-key-generation.md) |
| the client waited for its probe timeout | nothing prompted the ACK from which it learns of its losses |

1,991 of 2,000 seeds pass. In the others quinn 0.11.19 closes with FLOW_CONTROL_ERROR: it counts a repeated RESET_STREAM against the connection's limit again.
Loss can cause that without a takeover. A successor makes it likelier, because it must assume that all logged bytes were sent.

## Cost

`experiments/replication-cost/run BINARY streams datagrams` sends 150,000 messages a second on 5,000 connections to two nodes of two workers. These are three alternating
runs of a thin-LTO build, on 16 vCPUs of a machine that was compiling. The generator's lag was 4 to 8 ms at p99.9, so the last column says little.

| messages | replication | CPU of both nodes, µs | KiB a connection | delay p50, ms | delay p99.9, ms |
|---|---|---|---|---|---|
| on streams | off | 10.8, 10.0, 11.0 | 12 | 1.16, 1.14, 1.23 | 9.7, 11.5, 9.3 |
| | on | 15.7, 14.7, 14.9 | 29 | 2.35, 2.29, 3.06 | 11.9, 11.8, 34.8 |
| datagrams | off | 9.0, 10.0, 9.5 | 11 | 1.19, 1.16, 1.30 | 9.0, 9.5, 8.4 |
| | on | 10.9, 11.1, 10.9 | 13 | 1.17, 1.25, 1.18 | 8.7, 9.7, 8.8 |

**Streams missed the targets** of 2.5 µs and 0.7 ms: replication adds 4.7 µs and 1.2 ms. Datagrams add 1.4 µs and no delay.
A profile has no large item. About equal parts go to the kernel, to writing deltas, to copies and encryption, to cache misses, and to the restarts of replicas.
Prefetching a connection's `Protection` and the standby's buffers gained less than these runs can resolve. [Later changes](replication-takeover-time.md#the-cost-in-a-steady-state) lowered the cost.

## Limits

- A client whose congestion window is full at the crash sends nothing before its own probe timeout, unless the successor's first packet can acknowledge something.
- HTTP/3 and WebTransport sessions write their whole state after each callback.
- A successor ignores a round trip of DATAGRAM frames ([KB581](bugs/kb581-datagram-twice-in-a-takeover.md)).

## The log in 0.2.0

With [replication](../docs/replication.md), a running connection or group is stored as a **base** and a series of **deltas**. Each log entry
is a consistent cut of all of a worker's changed connections and groups. The standby only stores the bytes.

| Record | Contents | Written |
|---|---|---|
| Base | A snapshot or bundle without streams, sent packets, datagrams and application state | When keys, IDs, paths, members or the close change |
| Delta | Changed offsets, limits and packet numbers; written bytes; received bytes that are still unread; the application's state and timer | With each durable change, and when half of a reservation is used |

The series starts again when it is four times as long as its first delta, and every 16th has a new base. An open handshake has only a base, which each of its packets waits for. A takeover builds an ordinary snapshot from it:

| State | In that snapshot |
|---|---|
| Server packet numbers, encrypted packets | 1,024 higher. The owner sends no further than that |
| Client packet numbers | The highest range. The owner acknowledges up to 96 more, so the first one-byte number is one of the next 256. The DATAGRAM frames of those 96 are ignored until a packet acknowledges the successor's |
| Authentication failures | 65,536 higher |
| Epoch | 3 higher, and so above that of any uncommitted handoff |
| Unacknowledged bytes and frames, flow control limits | Sent again, without a congestion event |
| RTT and congestion state | As in the base |
