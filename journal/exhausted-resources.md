# Resources that run out

A process at a limit should keep its sessions, still drain, and log the cause. Each row is a drain of 100 clients between real processes.

| limit | result | change |
|---|---|---|
| Nothing reads the pipe on standard error | The control thread blocked in its next log line. `drain` failed after 21 s | A line waits 10 ms, and later ones are dropped and counted. The drain takes 0.2 s |
| 500 idle TCP connections on the site port, and 80 on the metrics port | The peer link and `/ready` were reset, and nothing was logged | A new connection evicts the oldest unauthenticated one that is 100 ms old |
| `max_connections` | Each worker had an equal share, so with 8 workers and a limit of 40, 9 of 40 clients were refused. Nothing was logged | One count for the node, a counter and a warning |
| The log's disk is full; the target or the router has no descriptor left | The drain succeeded | None |

A log thread with a queue was rejected, because it loses the last lines of a process that exits or crashes. Evicting connections of any age
was rejected, because 400 nodes that dial at once would abort each other's handshakes.

## The connector's descriptors and TCP ports in 0.2.0

The connector needs a descriptor and an ephemeral port for each open stream, and for each client that sends datagrams.
Near its hard limit of open files, it resets new streams and logs why. It does not start with a limit that leaves no room for them. Its UDP sockets need `net.core.rmem_max` of 4 MiB for bursts.

A stream that the client finishes first leaves its port in TIME_WAIT for 60 s. Once half of the ephemeral ports are open or in that state for
one backend address, the connector binds the others itself, and reuses each 1 s after its stream has ended. That needs TCP timestamps on both machines.
Without them, the default range allows 470 such streams a second for each backend address. A stream that gets no port is reset, logged and counted in `socket_failures_total`.
The connector binds the ports of `allowed_backends` last. The kernel can still choose a stopped local backend's ephemeral port, so list those in `net.ipv4.ip_local_reserved_ports`.

## Limits of handshakes and keys in 0.2.0

| What | Limit | Beyond it |
|---|---|---|
| Half-open handshakes, failed ones included | 4,096; the last fifth only for addresses with under 1,000 connections | From 512, Retry for all but one client in 4 ms; from 1,024, for all; then they wait |
| Duration of a handshake | 10 s, or 30 s while Handshake or 1-RTT packets arrive; at most 8 s from the start of a drain, unless it moves | CONNECTION_REFUSED, in a Handshake packet, if the anti-amplification limit allows one |
| Other queued Initial packets | 4,096, of up to 9,000 bytes; 32 for a handshake; 2 s. No retransmission from 1,024 on | Dropped |
| Packets that fail authentication | 2^52; 2^36 with ChaCha20 | AEAD_LIMIT_REACHED |

- **A node keeps no key of a connection that has left it**, with any allocator. rustls never sees a traffic secret, and each key
  derivation clears its stack. A test scans a drained node's memory for them.
- **A peer link key** is deleted 30 s after its link is replaced or removed. A drained node replaces its links after 10 s, so that it can
  no longer decrypt a capture of the snapshots that it has sent.
- **A resumption does not extend a client certificate.** The ticket's chain is verified again, and a client whose chain has
  expired gets a full handshake. With client authentication, tickets expire 24 h after the last full handshake.
