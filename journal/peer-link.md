# Peer link

## Problem

Snapshots hold keys, so they need a mutually authenticated, encrypted link. A connection is frozen
while its snapshot travels, so every delay on that link is a stall that a client sees.

## Options

| Option | For | Against |
|---|---|---|
| Everything over TLS on TCP | No new transport code | A lost tail segment can cost a 200 ms timeout. Small snapshots wait behind large ones. It cannot be relayed around a cut link |
| QUIC between nodes | Streams and loss recovery | The transport has no client side, and each pair of workers needs a connection |
| TLS on TCP to authenticate and export a key, then UDP from worker to worker (chosen) | Repeats within 2 ms. No thread hop. Can be relayed | Its own fragmentation and rate control |

Only the third was built. All workers of both nodes share the link key, so the AES-GCM nonce is the
sender's server ID, worker index and counter.

## Rate control

The figures are from `crates/ownership/tests/ownership/drain.rs`: the real endpoints in virtual
time, with no CPU cost, 15,000 snapshots of 1 kB, 8 workers on each node and 3 targets. Each row adds
one change to the row above.

| Change | 100 Mbit/s: time, longest freeze | 20 Mbit/s |
|---|---|---|
| A 512 kB window for the node, halved on a timeout | 3.3 s, 117 ms | not run |
| Start a batch only when half of the window is free | 1.6 s, 77 ms | not run |
| Shrink the window when READY takes over 20 ms (reverted) | 1.6 s, 77 ms | not run |
| Start at a quarter of the window; probe with the newest fragment | 1.6 s, 30 ms | 12.1 s, 174 ms, 771 aborted |
| Grow a small window only while READY takes under 30 ms | 1.6 s, 30 ms | 11.1 s, 108 ms, 30 aborted |
| REQUEST tells the target when to repeat READY | 1.4 s, 28 ms | 7.6 s, 104 ms, 30 aborted |

The snapshots alone need 1.2 s and 6.0 s. On 10 Gbit/s the pace decides: 0.47 s, with a longest
freeze of 0.6 ms, or 2.9 ms with 1% loss. The cautious growth has a cost: with 20 ms of random
scheduling delay and one target, the drain takes 3.5 s, against 1.8 s with the first row.

## What failed

- **Filling every gap in the window** made batches of one connection, each with seven messages.
- **Shrinking the window on delay** was a wrong guess. The longest freeze came from the first
  burst, before any sample. With 20 ms of random scheduling delay, it also slowed the drain from
  2.0 s to 2.8 s.
- **Probing with the oldest unacknowledged fragment.** The acknowledgement of its first copy looked
  like one for the newest transmission, so everything in flight counted as lost.
- **A fixed 2 ms repeat for READY.** Behind a 30 ms queue each READY was sent several times, also by
  relay, and each copy triggered COMMIT again.

## Large snapshots

A snapshot over 32 kB travels alone, with its own window, which shrinks when it adds 2 ms of
queueing delay. If the predicted freeze is over budget at an assumed 100 Mbit/s, the source first
measures the link with an OFFER of padding. So a connection that cannot move in time is refused
without ever being frozen.

## Site datagrams in 0.2.0

- **Size.** A datagram is at most `site.mtu` less 48 bytes. At an MTU of 1,500, an IPv4 client's packet of up to
  1,400 bytes travels whole, and a longer one as two fragments.
- **Forwarding.** A node keeps each packet that it passes to a connection's new owner until that acknowledges it, for at most twice the idle timeout and
  32 MiB for each worker. After 4 ms of silence it sends probes, and then relays them too. The route is 0, or the relay attempt plus 1.
- **Authentication.** A session's key is HMAC-SHA-256 of the site key over the session ID, the receiver's
  incarnation and the receiving thread. So no other worker or later process accepts the datagram. One exception: for 10 s after
  a [crash](../docs/crashes.md), the restarted node takes the client packets that routers still address to its predecessor.
- **Confidentiality.** The envelope encrypts nothing. QUIC encrypts client packets, and the peer link's key
  encrypts handoff messages. Client addresses and heartbeats are readable on the site's network.
- **Replay.** A receiver accepts each sequence number once, up to 960 datagrams out of order. It remembers
  every active session, and the last 16,384 idle ones.
