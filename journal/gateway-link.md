# The gateway's link

## Problem

Game and voice backends are separate programs on TCP and UDP. If a node held their sockets, every handoff would be a
reconnect at the backend.

## Options

Only the last one was built, so the others have arguments and no numbers.

| option | verdict |
|---|---|
| the target reconnects to the backend | the backend loses the session, and bytes in flight are lost or repeated |
| move the TCP socket with `TCP_REPAIR` | needs a privilege, and an address that moves with each socket |
| a resumption library in the backend | the backend is no longer unmodified |
| a connector, with one TCP link for everything | a datagram would wait for retransmissions |
| a connector, with TLS for streams and UDP under exported keys for datagrams | chosen |

## The fence

A node attaches with (ownership epoch, sequence), and the connector obeys the highest pair. The epoch alone is not enough:
an aborted handoff keeps the epoch, but the frozen source has dropped frames and must make the connector repeat them.
Only OPEN creates a session, and no data follows until it is confirmed, so a late frame never reconnects a backend.

- The model check runs the production `Fence` and `Pipe`. Two handoffs (moved, aborted or released) and a link failure
  give 8,500,941 states, with no violation. It catches four shortcuts: no fence, no sequence, no attachment after an
  abort, and a snapshot without the unconfirmed bytes.
- The site simulation passed 8,000 seeds with the gateway: 31,601 owner changes and 895 MB at the backend. Without the
  fence it reports a lost connection. Offsets already prevent duplicates; the fence keeps a session off a stale link.

## Mistakes in the first version

All were found by reading the code, after its demo and its random interleavings passed. Each has a test.

| mistake | fix |
|---|---|
| a finished unidirectional stream returns its credit, so one client could hold any number of backend sockets | new streams wait at 256 finished channels |
| an event queued before a stream failed opened a second TCP connection for it | a channel opens only for a stream that is still readable |
| after STOP_SENDING the backend's output was never read, so it blocked | the output is discarded |
| each refused handoff restarted `resume_timeout` | the timer is started once |
| a hung connector counted as reachable, because its kernel acknowledges | pings every 100 ms |
| the first message came from whichever stream was announced first | it is always on stream 0 |
| 100 blocked streams could put 12.8 MB into a snapshot | streams share 256 KiB, plus 8 KiB each |

## Sessions keep their connector

A snapshot named its connector only by name. Pointing that name at a second connector and running a rollout closed every
client with 0x4705, and the rollout reported success.

| option | verdict |
|---|---|
| compare addresses | one connector can have several, and a restart keeps its address |
| a random ID, and refuse a mismatch | safe, but the site then cannot be drained until the old sessions end |
| the ID and the address, and the target dials a connector that its settings lack | chosen. A reload and a changed DNS record are the same case |

The two fields follow the old state, where the released decoder ignores them. A source of that release sends neither, so its
sessions still go by name.

## Datagrams that were lost without a trace

| cause | fix |
|---|---|
| packets were filled to 1,420 bytes whatever `site.mtu` was | probes in both directions. TCP carries what UDP cannot, so even a blocked UDP port loses nothing |
| a backend socket had the default buffer, which holds 92 datagrams of 1,100 bytes | a 4 MiB limit, which costs no memory until it is used, and the kernel's drop count |
| a session kept 32 datagrams before it was open, and 64 KiB between two nodes | 256 KiB and 4 MiB |
| the connection's 128 KiB queue dropped its oldest datagram in a burst | the gateway asks for room, and holds the rest for up to 1 s |
| the node's UDP socket was connected, so it ignored a connector that answers from another address | it accepts any source; packets are authenticated anyway |

Probing once when the link forms was the first plan. Repeating it costs two packets a second, and also covers a changed route and
an expired NAT entry.

## Blocked uploads

Two streams of 256 KiB filled the connection's window of 512 KiB. Growing that window on demand fixes two streams, but one
auto-tuned stream can hold 4 of the 6 MiB. Raising the limit to the sum of the stream windows would let one client pin 64 MiB or more.
So a stream's window now also shrinks to four fifths of what the others leave, down to 4 KiB. Counting every stream's unused credit
was rejected: 20 idle streams of a connection pool would have left an upload 4 KiB for each round trip. Only streams that were
active in the last second count with their credit, and the others with their unread bytes.

## The descriptor limit

Backend sockets used every descriptor, so a restarted node got no link and the other could not drain. The first fix refused a
backend socket whose number was among the top 1,024, which needs no shared counter. But the reference workload has 19,500 sockets, and
no longer fitted a hard limit of 20,000. Workers now count sockets and links, and reserve the peak number of links and a small margin.

## Closed clients' streams and UDP ports in 0.2.0

Datagrams are never retransmitted, and one that does not fit the client's path is dropped: stay under 1,100 bytes. A handoff
loses none, and keeps the backend's in order. A [known issue](../docs/known-issues.md), KB364, breaks that order if the source's link is over 250 ms behind.
A stream that the backend does not read blocks no other. While a
client has 256 finished streams whose sockets the backend has not closed, its new streams wait.

**The rest of a stream.** While the client is connected, its bytes wait for the backend without a limit. Once it has gone, they
wait until the backend has taken none for 10 minutes. The backend then gets a reset, and the connector logs the loss and counts it in
`undelivered_streams_total`. The connector stores those bytes, up to 128 MiB for each worker, so the node is free at once. Beyond
that, the closed connection stays on its node and moves in a drain.
A node that stops with no peer to take it waits until the connector has taken nothing for 10 minutes. The connector takes more whenever the backend has
read about a third of the socket's send buffer. A link that is down has `resume_timeout` to return. After either time the node discards the
rest, logs it, counts it in `abandoned_inputs_total` and exits with 6, and the backend gets a reset. A second SIGINT, or a supervisor's fixed grace period, ends the wait early.

The socket stays open, and its output is discarded, until the backend has read the stream. The kernel shows that only for a backend in the
connector's network namespace, and only if the connector may use netlink sockets.

| the stream | once such a backend has read it | once another backend's machine has it |
|---|---|---|
| finished | it has 30 s to close its socket, and then its writes fail | the same, with 1 s more for each 10 kB, up to 10 minutes |
| unfinished | a reset | a reset when it has been silent for 1 s, or after 10 s |

A local backend that keeps writing without reading gets a reset once it has done so for 30 s, or 10 s for an unfinished stream.
If the input exceeds its receive buffer, a reset would discard the rest, so it has the 10 minutes above.

**UDP ports.** A backend cannot see that a UDP client has gone, so no other client of it gets that address and port for 10 minutes. If few ports
are free, a backend on IPv4 loopback sees new clients from other addresses of 127.0.0.0/8. For any other backend a port is reused after 2 minutes. If none
is that old, the connector takes a port outside `net.ipv4.ip_local_port_range`, from 65535 down to 1024. It skips `net.ipv4.ip_local_reserved_ports` and
the ports of `allowed_backends`. So up to about 32,000 clients of one backend port can all reconnect at once. Beyond that, datagrams are dropped and counted.

The record of ports is a file, `/dev/shm/quic-handoff-udp-ports-*`, which takes 7 MB with the default range. The connectors of one user and network
namespace share it, and it outlasts their restarts. For a reboot or a new container, each connector also appends its ports to `SITE-connector-ADDRESS.ports`, and
flushes that file within 0.2 s. It is in `STATE_DIRECTORY`, which the systemd unit sets, or else beside `connector.toml`: give a container a volume there.
A connector that cannot use either file logs a warning. Connectors of different users share neither, so run those of one machine as one user.
Otherwise the backend should tell clients apart by the [connection ID](../docs/gateway.md#authorize-clients) of `proxy_protocol`.

## Failures of nodes in 0.2.0

| failure | the client sees | the backend sees |
|---|---|---|
| the connector is overloaded, or a link fails and returns within `resume_timeout` | a delay, and lost datagrams | the same |
| a target has not heard from the connector for 300 ms | nothing: the target refuses the handoff | nothing |
| the node's process is paused | a delay | backpressure |
| either node of a handoff pauses, or they are cut off from each other | a delay. The session waits 60 s for its next owner | backpressure |
| a handoff's target dies before it has the session | a [stateless reset](../docs/crashes.md), or a timeout | a reset after `resume_timeout`. It takes 60 s if the whole machine has failed, or the connector is upgraded meanwhile |
| the node dies | a [stateless reset](../docs/crashes.md), or a timeout | a reset, within 4 s plus `resume_timeout` |

## The link in 0.2.0

Each node worker has a link to each connector worker: a TCP connection for streams, and UDP packets for datagrams. Both are
encrypted under keys exported from a mutually authenticated TLS 1.3 handshake. Its ALPN protocol is the version:
`quic-handoff-gateway/1.1`. Unknown frames are skipped. [`frame.rs`](../crates/apps/gateway/src/protocol/frame.rs) defines them.

Above 5,000 messages a second, a node's worker wakes once a millisecond, and a connector's twice. That adds about 3 ms and saves CPU time.
Twice a second, the node probes the largest UDP packet that crosses in both directions, up to `site.mtu`. It logs a smaller
result and uses it. A datagram that no verified packet can hold takes the TCP connection, as do all if UDP is blocked.
If the path loses 5% of a link's UDP packets for 0.6 s, the receiver reports it. If 16 KiB of streams are stuck meanwhile, and get less than a fifth of what is sent,
the sender limits datagrams to 60% of what arrived, but to no less than 1 Mbit/s. The limit grows while the streams advance, and ends when they have caught up.
It drops those of the heaviest sessions first. The overflow of a paused or slow receiver's own socket
does not count.

While 256 KiB of streams wait for a link's TCP connection, streams with more than 4 KiB in flight take turns of 16 KiB, and the others go first.
A node closes a link on which no frame has arrived for 3 s, and then sends a new SYN every 100 ms. A connector closes one on which no TCP segment
has arrived for 3 s. The kernel of a paused node still sends keep-alive probes. Both ends wait 0.5 s longer than `resume_timeout`, for the dial.

Each end keeps up to 128 KiB of a stream until the other has delivered it, and the node's part travels in the snapshot.
Whenever a connection starts to run or gets a new link, its node attaches with the ownership epoch and a sequence number.
The connector obeys only the highest pair that it has seen, and both ends then repeat their unconfirmed bytes by offset.
They repeat 4 KiB of a stream at first, and more as the other end delivers it, so a slow reader costs the link little.
A previous owner returns the datagrams that reach it too late, and is not safe to stop until the connector has them.
