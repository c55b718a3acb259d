# A backed-up transmit queue

## Problem

`backed-up-queue` limits the source's replies to about half of their rate for 4 s, and drains it after 1 s. At 15,000
connections, three of four runs lost a connection: it got no reply for over 3.5 s, and moved too late. There were two causes.

- **A full qdisc drops silently.** `sendmmsg` reports success, so about half of all packets were lost at random. Among
  15,000 connections, one loses every probe of its exponential backoff.
- **The drain hardly progressed until the fault ended.** COMMIT waits for the kernel's queue to empty. Meanwhile workers
  kept building packets into their own queues, which then refilled the qdisc. With a 200 ms queue, the wait also outlasted
  the credit and the READY timeout.

## Options

| option | result |
|---|---|
| A small `SO_SNDBUF` | Not built. The size that avoids drops depends on the qdisc, and the backlog moves to a FIFO in the worker |
| `IP_RECVERR`, so that a drop returns `ENOBUFS` | Not built. It stops the drops but leaves the qdisc full, and ICMP errors then reach every call on the socket |
| Fair queueing of finished packets | Not built. A queued packet ages, counts as in flight, and must leave before its connection's COMMIT |
| Chosen: connections wait for their turn before they build a packet | Below |

`transmit_window.rs` reads `SIOCOUTQ` after at least 4 KiB of output. If the queue has not been short for 8 ms, the worker
stops building packets until it is, and then sends rounds that the link takes 4 ms for. Waiting connections get one datagram
each in turn. Their data stays in the stream buffers, so it coalesces, and a freeze can move it to the target unsent.

| `backed-up-queue`, 15,000 connections | queue | all moved after | longest freeze | aborted | lost |
|---|---|---|---|---|---|
| Before, seed 3 | 200 ms | 4,297 ms | 102 ms | 88 | 1 |
| Before, seed 4 | 30 ms | 3,702 ms | 54 ms | 0 | 0 |
| After, seed 3 | 200 ms | 793 ms | 22 ms | 0 | 0 |
| After, seed 4 | 30 ms | 965 ms | 19 ms | 0 | 0 |

Each row is one run on a busy machine. We did not measure the turns and the short queue separately.

## What it could cost

`SIOCOUTQ` counts a socket, not a destination, so one slow destination could hold back the others.

- Packets for other nodes now leave from the handoff socket. Otherwise a slow peer link would close the window for replies.
- Bytes that do not move for 50 ms, as behind an unanswered ARP request, are ignored until the queue is short again.
- A slow link to one of several routers slows the replies through all of them.
- If another program keeps a FIFO qdisc much longer than 4 ms, workers yield to it. `fq` and `fq_codel` avoid that.
