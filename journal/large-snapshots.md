# A freeze that does not depend on the connection's size

## Problem

On `8a0f9d9` a connection stayed frozen while its buffers crossed the link. With a few downloads beside 5,000 game and voice
connections, on 1 Gbit/s links, the largest freeze was 71 to 211 ms, and one drain never finished. The transfer window ended at
256 KiB, which is 70 Mbit/s over 30 ms, and a snapshot above 32 MiB was refused.

## The two candidates

**Copy first.** A stream's byte at an offset never changes, so the source sends its buffers while the connection runs, follows
what is added, and freezes when a pass is short. The snapshot names the ranges that it leaves out, and the target checks that it has them.

**Shrink first** (`experiments/shrink-buffers.patch`). The source cuts the send budget and the receive windows to 32 KiB, waits
until the buffers are under 48 KiB or 1 s has passed, and freezes.

One download at 100 Mbit/s, in the simulator, with a 500 Mbit/s peer link. "Goodput lost" is against the same run without a drain.

| connection | copy: freeze, moved after, bytes sent, goodput lost | shrink: the same |
|---|---|---|
| 150 ms round trip | 2.5 ms, 141 ms, 7.1 MB, 3 kB | 1.4 ms, 57 ms, 35 kB, 825 kB |
| 20 ms round trip | 1.0 ms, 41 ms, 1.9 MB, 0 | 1.5 ms, 114 ms, 39 kB, 154 kB |
| 20 ms, reads every 2 s | 1.0 ms, 36 ms, 1.6 MB, 0 | 1.6 ms, 115 ms, 41 kB, 0 |

We expected shrinking to lose on downloads, and it does not: it freezes as briefly and sends a hundredth of the bytes. It loses
on coverage. It cannot shrink unread data, the bytes of a client that has stopped acknowledging, thousands of streams or
application state, and it interrupts the transfer, which the freeze time does not show. So copying is the design. Shrinking remains
as its fallback: a connection whose copy has reached twice its first size and is still behind has its writes held back. With a
60 Mbit/s download and a 40 Mbit/s peer link, that is what ends the copy.

## Application state

An application has only `save`, so the state cannot be tracked. It is saved once for the copy, which its contract allows as an aborted
handoff, and the freeze sends a patch: blocks of 128 bytes are compared in place, and shifted bytes are found again by an anchor
every 1 KiB. A state that is far above its estimate is not offered. Its size is remembered for the next attempt.

A patch over the whole encoded snapshot would have served streams and groups too. It was not built, because it keeps the encoding,
five copies and three zeroizations of every byte inside the freeze.

With 32 MiB, `save`, the comparison and `restore` still took 39 ms (34 to 43) of the freeze, and no node can shorten the application's own calls.
So an application can hand over immutable pages, which the source compares by address and the target returns as one buffer to slice: 1.3 ms (1.2 to 1.9), in five
alternating runs. The wire format is the same. An application-defined delta was not built, because its first `save` and the early `restore` would still hold a
worker for as long. A group's own state has no such methods.

## Time on the worker

CPU time on a busy machine, from `perf`, in ms:

| | freeze | restore | commit |
|---|---|---|---|
| 5,000 streams of 100 unread bytes, in one call each | 4.0 | 3.6 | 2.4 |
| 4 MiB of application state: the node's part | 0.6 | 0.1 | 0.1 |
| The same: the application's `save`, `restore` and drop, mostly page faults | 3.9 in two calls | 3.0 | 1.1 |

1. Copying the bytes first left the first row as it is: the cost is in the streams, not in their bytes.
2. **Parts.** More than 256 streams, or more than 32 members of a group, are encoded after the freeze in slices of 0.3 ms, as further
   chunks. The target restores each part on arrival, so encoding, transfer and restoring overlap. The OFFER has only the copy's random
   ID, so a part from an earlier attempt can never be activated. The test's freeze went from 10.7 to 6.7 ms, one run each.
3. The source keeps a committed connection's streams whole, instead of taking each buffer out for a RELEASE that rarely comes. That
   removed 1.7 of the 2.4 ms. COMMIT is also flushed before a large state is dropped.

A room of 1,000 still has single steps above 1 ms, because they must be atomic: stopping the members and saving their application
state (2.4 ms), and dropping them after COMMIT (2.5 ms). Activation takes 0.9 ms, preparation 0.7, and the sliced encoding 5.9 in all.

The model check has no new state. A copy decides nothing about ownership, and losing it equals an OFFER that is never delivered.
The simulator and `chaos` inject faults at `copy_sent` and `copy_received`.

## Long links

At 30 ms and 0.1% loss, one lost OFFER fragment, READY or COMMIT adds a round trip, and a drain has thousands of them. An OFFER now has
one XOR parity for six fragments, and READY is sent twice, which makes the source send COMMIT twice. In the simulator, 6,000
connections then had a largest freeze of 62 ms. The reported freeze is an upper bound that counts two round trips; the true one is 1.5.

The window of small snapshots grows with the round trip, and its latency limit is now relative to it. Before, it stayed at a quarter
on any link over 30 ms. What limits the rate now is the 512 connections that a target may have in doubt, counted from the request:
5,400 a second for each target. Counting from the freeze would give 8,000, but needs a second check at the freeze. It was not built.

On real processes the largest freeze was 91 to 142 ms. [drain-pace.md](drain-pace.md#distant-peers) has the cause.

## Against `8a0f9d9`

Three alternating runs on a busy machine, the distant peers at a tenth of the rate and with a delay line of one thread:

| figure | this design | `8a0f9d9` |
|---|---|---|
| Downloads: largest freeze, ms | 5.1, 4.4, 4.4 | 65, 62, 36 |
| Safe to stop, s | 0.79, 0.86, 0.83 | 1.12, 1.12, 1.11 |
| Distant peers: largest freeze, ms | 98, 91, 142 | 156, 154, 154 |
| Safe to stop, s | 1.7, 1.8, 3.2 | 8.2, 7.0, 8.3 |

## Not merged

An OFFER's fragments and a copy's chunks share one retransmission scheme and one window. The site datagram's fragments stay apart:
they are unreliable, and both wire formats are fixed by `8a0f9d9`. The gateway link's replay window has 64-bit counters and is part of
the connector's saved state, so it stays apart from the site's too.

## Separate machines

Three nodes of 4 cores and one machine for the router and the clients, in `relay` mode, on a tunnelled network with an MTU of 9,000
and 1 Gbit/s for each node. 5,000 connections ran `downloads` at half its rates, with the four long downloads at 75 Mbit/s, so the
source sent 530 Mbit/s. The builds alternated.

| | this design, 4 runs | `8a0f9d9`, 4 runs |
|---|---|---|
| Largest freeze, ms | 14, 13, 38, 26 | 114, 136, 101, 115 |
| Median freeze, ms | 7.2, 7.2, 13, 8.5 | 5.2, 5.1, 4.3, 4.9 |
| Safe to stop, s | 0.88, 0.92, 4.1, 1.1 | 2.4, 2.4, 2.4, 2.4 |
| Largest stall of the game and voice clients, ms (last two runs) | 51, 34 | 21, 28 |

The largest freeze is no longer that of a large connection. But the small ones wait longer than before, and so their clients stall
more. With fewer copies (280 Mbit/s of traffic), the median was 5.2 against 3.4 ms, while all connections moved in 0.32 against
0.59 s, so the faster pace has a part in it. The source's steal time was 9% of its busy time in the first two pairs, and 40% in the last two. We did not
separate these causes.

## The copy in 0.2.0

A copy grants no ownership. Either side can drop it at any time, and the connection then runs on and tries again. A connection or
group has one copy at a time: a drain, a join, a recall or the balancing of workers waits for the move that has started.

| state | how it moves |
|---|---|
| Unacknowledged, unread and out-of-order stream bytes | Copied before the freeze, because a stream's byte at an offset never changes |
| A connection's or a group's state of 8 KiB or more | Saved once before the freeze. The snapshot has the blocks of 128 bytes that differ from that copy, even if bytes have shifted |
| More than 256 streams, or a group of more than 32 members | Encoded and restored after the freeze, in slices of 0.3 ms between which the worker serves its other clients. Other handoffs wait |
| The keys of such a group's members | Derived on the target before the freeze, and again only after a key update |
| Packets in flight | In the snapshot |

## The copy's use of the link in 0.2.0

| mechanism | effect |
|---|---|
| A window for each worker and target | It grows to the path's bandwidth times its round trip. It shrinks once the round trip has been 2 ms longer, or a quarter on a long path, for 10 ms |
| The node's own transmit queue | A copy pauses while about 64 KiB of peer messages wait in it, and at least 16 KiB for each worker, so client packets do not queue behind it |
| Redundancy from a round trip of 8 ms | An OFFER has one parity packet for every six, and READY and COMMIT are sent twice, so one lost packet costs no round trip |

## The limits in 0.2.0

| limit | beyond it |
|---|---|
| Stream bytes of a connection, or its application state: 1 GiB | The handoff is refused. No window can be configured that large |
| What changes during the copy, plus the packets in flight and 32 bytes for each stream, must cross the link in 210 ms | The freeze is aborted, and the drain refuses the connection as `stall_budget` after 5 s |
| The states without `save_pages` of a connection or a whole group: 210 MiB, or 1 MiB for each ms of `handoff.stall_budget` | `save` is not called if the estimate shows that. The drain refuses it as `stall_budget` |
| `save` must take under 210 ms, and a copy must catch up with the application within 2 s of reaching twice its expected size | The next attempts wait 1 s, 8 s and then 30 s each, and the drain refuses it as `stall_budget`. In the last 5 s before a drain would close it, each waits 1 s |
