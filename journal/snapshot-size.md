# Snapshot size

The median snapshot of the reference drain was 1,031 to 1,051 bytes, against a target of 1,000.

## Profile

A temporary patch saved the 1,999 snapshots of `quic-handoff bench --parts drain --connections 2000 --background-connections 0`.
The smallest had 589 bytes, the median 1,006 and the 90th percentile 1,458. These are the means of the 200 around the median,
with tags and lengths:

| Part | Bytes |
|---|---|
| Stream data that the client has not acknowledged | 342 |
| Recovery, with 1.6 packets in flight | 129 |
| Keys: two secrets and two header protection keys | 123 |
| The client's four connection IDs and three reset tokens | 118 |
| Stream states, flow control and stream limits | 112 |
| Application name, state and timer | 58 |
| Session | 40 |
| Paths | 26 |
| Idle timer, the server's IDs, ACK frequency and the outer fields | 58 |

We expected to find state that is not needed. There is almost none. But about 30 small fields hold a default, or repeat
another field.

## Options

Each was applied by itself to the same saved snapshots.

| Option | Median | Gain | Decision |
|---|---|---|---|
| None | 1,006 | | |
| Omit what a released reader can do without: `send_budget`, `unrequested_bytes`, `ack_end`, and the age of the last packet if none is in flight | 995 | 11 | Dropped. It is too little, and two of the fields save ACK traffic |
| Store three IDs of the client instead of four | 972 | 34 | Dropped. A lack of spare IDs has lost connections before ([outages.md](outages.md)) |
| Store a field as its XOR with a constant default | 930 | 76 | Kept |
| Store a field as its XOR with a value from other fields | 976 | 30 | Kept |
| **Both predictions** | **900** | **106** | Format version 2 |
| Deflate, level 1 | 853 | 153 | Dropped. Both directions took 110 µs in Python's zlib. It gains only 55 bytes at the 10th percentile, which has no stream data. Compressing keys together with a client's data could also leak them through the length |

No option that a version 1 reader accepts gains the 51 bytes that the worst drain lacked, and the first two together gain 45.
So a second version was necessary. Peers already exchanged the versions that they read, and the source now picks one for each
target. XOR makes one function serve both directions, and loses nothing when a prediction is wrong: the field then costs about
what it did before.

The application name and the connection key (29 bytes) are also known from the link and the offer. They stay, because the
target checks both.

## Result

One reference drain of 15,000 connections had a median of 931 bytes. Rollouts to and from builds of `be9d91a` and `40bc26d` pass.

## The sections of format version 2

| Field | Meaning |
|---|---|
| `format_version` | Changes only when an existing field changes its meaning |
| `required_features` | One bit for each optional feature that the reader must implement. Bit 0 is an [open handshake](../docs/snapshot-format.md#open-handshakes). With bit 4, the snapshot lacks what the [copy](../docs/large-connections.md) named by `copy_id` has. Bit 9 is a connection that has [closed with unread input](../docs/applications.md#after-the-close). With bit 10, `compact_transport` replaces `transport`: an [idle connection](../docs/architecture.md#idle-connections) as it was encoded earlier, and the time since |
| `connection_key` | The connection's 56-bit identity, the same on every owner |
| `epoch` | The ownership epoch, which increases with each activation |
| `ingress`, `requires_ingress` | The router and service address at which the client's packets arrive, and whether the target must reach a router with that address |
| `owners` | The processes that have owned the connection, for the [survivor query](../docs/crashes.md#which-connections-have-ended) after a crash |
| `transport` | The sections below |
| `application` | The application's name, state version and opaque state, the connection's age, and the application's timer |

A connection is frozen only after its cooldown has ended. The target derives the next cooldown from the time frozen, which
COMMIT carries.

### Bundles

A [group](../docs/groups.md) moves as a bundle: a zero byte, a length-delimited `BundleHeader` with the group's name, epoch, state and
timer, and then its members' snapshots. A connection that is joining a group moves as a bundle with that name. No snapshot starts
with a zero byte, which tells the two apart.

### Transport sections

| Section | Contents | On restore |
|---|---|---|
| `session` | QUIC version, ALPN, server name, client certificate, datagram limits | Exact |
| `keys` | Cipher suite, current secrets, the previous read secret, header protection keys, generation, AEAD counters | Exact. Packet keys, IVs and the next generation are derived |
| `local_ids`, `remote_ids` | Connection IDs, reset tokens, sequence numbers, unacknowledged frames and retirements | Exact. Of a server ID that the client has acknowledged, only the sequence number moves. The target then rotates the server's IDs |
| `paths` | Client addresses, path validations, anti-amplification allowances | Exact |
| `idle_timer` | Idle timeout and keep-alive | The freeze counts as idle time |
| `final_flight` | HANDSHAKE_DONE, tickets and NEW_TOKEN, until they are acknowledged | Exact |
| `recovery.sent` | Next and skipped packet numbers, and the packets in flight with references to their frames | Exact. Loss and probe timers do not run during the freeze |
| `handshake`, `recovery.initial`, `recovery.handshake` | In place of `keys`: an [open handshake](../docs/snapshot-format.md#open-handshakes), with its two packet number spaces | Exact. Its packets age during the freeze, and give an RTT sample |
| `recovery.received` | Received packet numbers, ECN counts, ACK frequency | Exact. A pending ACK is sent at once, and its delay includes the freeze |
| `recovery.rtt` | Latest, smoothed and variation | Kept. The minimum restarts, and packets sent before the freeze give no sample |
| `recovery.bbr`, `recovery.loss_history` | BBR's model, loss thresholds, recent losses | Kept, and no bandwidth sample spans the freeze. A target that uses CUBIC, or gets no model, continues from the window |
| `recovery.congestion`, `pacer_tokens` | The window, CUBIC and the pacer | The window is kept. After a freeze of over 3 probe timeouts it restarts from at most 12,000 bytes. The first burst is at most 12,000 bytes |
| `recovery.ecn`, `recovery.mtu` | ECN validation, path MTU discovery | Kept, within the target's configuration |
| `ack_frequency` | The server's request for fewer ACKs | Exact |
| `streams` | Unacknowledged, unread and out-of-order bytes, stream states, flow control, stream limits, unpolled events | Exact. What the source advertised stays in force; the target's configuration bounds only further growth |
| `datagrams` | Unread and unsent datagrams, with their ages | Exact. They age during the freeze |
| `close` | Why the connection has closed, if it has | It sends nothing, and reports the close to the application again |
| `qlog` | The time base and the uncollected records of a trace, if one runs | The trace continues |
