# Writing our own QUIC transport

## Problem

A handoff moves packet number counters, keys, ACK ranges, sent packets, stream buffers, flow control credit, connection ID
tables, congestion state and timers. One missing field loses bytes or reuses a packet number. We read the public API of each
stack that we could use, and none exports or imports an established connection.

| Stack | What it offers |
|---|---|
| quinn-proto 0.11.19, noq-proto 1.7.0 | `Connection` has no public field, `Clone`, serialization or constructor |
| quiche 0.30.2, tquic 1.6.0, s2n-quic 1.91.0, neqo 0.38 | TLS resumption and statistics |
| msquic 2.5 | Nothing; 2.6 adds the TLS exporter |
| ngtcp2, picoquic | Keys and a first packet number, or tickets. No stream or recovery state |
| mvfst, Envoy | A restart forwards packets to the old process until its connections end, so the machine cannot power off |

## Options

Only the last was built. The others were rejected on the figures below, not by a prototype.

| Option | Figures | Verdict |
|---|---|---|
| Let clients reconnect | 15,000 handshakes at once on quinn: 1.1 ms of CPU each, and a p99.9 of 580 to 710 ms on top of the round trip (3 runs) | Twice the promised stall, and streams and application state are lost |
| Fork quinn-proto, noq-proto or quiche, and serialize its state | 15,100, 24,500 and 25,800 lines, without tests, blanks and comments | Every upstream security fix becomes a merge, and every new upstream field a possible silent hole in the snapshot. The format would follow private types, although it must be stable between releases. The project forks no code |
| Record a connection's input and replay it into an unmodified stack on the target | At 30 messages a second, a connection of 20 minutes has 36,000 packets. At quinn's 29 µs of user time for a message, that is 1 s for one connection (calculated) | The budget is 50 µs. The stack would also have to be deterministic, and the target would encrypt under used packet numbers |
| Checkpoint the process or migrate the virtual machine | 15,000 connections of 61 kB are 915 MB, or 0.7 s at 10 Gbit/s (calculated), and active connections keep dirtying their pages | It moves the unpatched program too, needs an empty target, and cannot spread the load |
| **Write a server-only transport on rustls and aws-lc-rs** | About 10,700 lines, counted in the same way, with freeze, restore and validation | Chosen |

The speed targets point the same way. On the reference workload a tuned quinn server costs 46 µs for a message and 61 kB for a
connection. The calculated limit with kernel sockets is about 12 µs, so the target of 18 µs leaves about 6 µs for everything
else, where quinn spends 29 µs in user space.

## What we did not write

rustls does the TLS handshake and AWS-LC all cryptography. rustls hides QUIC secrets from its API, so each handshake gets its
own `KeyLog`, which costs one clone of the configuration (200 ns). The rustls connection is dropped when the handshake is
confirmed, and only raw secrets remain.

There is no client and no 0-RTT. rustls accepts 0-RTT only with a stateful session store, which would tie a ticket to one node.

## The risk, and what limits it

A new transport that faces the Internet will have bugs that established ones have fixed.

- Without a client of our own, the tests and the load generator run other people's stacks, so a misreading of the RFCs cannot
  cancel out between the two ends.
- Each encoder destructures its struct without `..`, so a field that the snapshot lacks is a compile error.
- One test hands a connection off after every packet of a lossy exchange. It found the pacer starvation in
  [buffers-and-recovery.md](buffers-and-recovery.md), which no run with a single handoff showed.

[transport-speed.md](transport-speed.md) has what owning the transport gained.

## The features in 0.2.0

Keys are those of a node's [configuration file](../docs/configuration.md).

| Feature | Behaviour and default | Key |
|---|---|---|
| Cipher suites | AES-128-GCM, AES-256-GCM and ChaCha20-Poly1305, in the client's order | `tls.preferred_cipher_suite` |
| Key exchange | X25519MLKEM768, X25519, P-256 and P-384 | |
| Certificates | Selected by SNI, wildcards included, and by signature scheme | `tls.certificates` |
| Client certificates | Off. Can be required or optional | `tls.client_ca`, `tls.require_client_certificate` |
| Resumption | A ticket is valid on every node of the site for 24 h, and [no longer than its client certificate](../docs/security.md#keys) | `node_keyring` |
| Retry and NEW_TOKEN | Retry starts under load. Tokens are valid on every node | `limits.retry_threshold` |
| Version negotiation | Offers version 1 | |
| Key update | From either side. The server updates after 2^22 packets | `transport.key_update_interval` |
| Streams | 128 of each direction for the client, served round-robin within a priority. RESET_STREAM is ignored once all bytes and the FIN have arrived | `transport.max_*directional_streams` |
| Flow control | Windows start at 256 KiB for a stream and 512 KiB for a connection, and grow to 4 and 6 MiB. A stream's window shrinks as others fill the connection's, so unread streams block no other, within a [limit](../docs/transport.md#limits) | `transport.*_receive_window` |
| Send buffers | Twice the congestion window, from 32 KiB to 4 MiB, and 4 KiB more for each stream | |
| Datagrams | Up to the path MTU, sent before stream data, up to three quarters of the rate. They [expire](../docs/applications.md#datagrams-on-a-slow-path), and a full queue drops its oldest | |
| Congestion control | BBR version 3, or CUBIC with HyStart++. Both pace, from a window of 12,000 bytes. With BBR, a connection that keeps under 6,000 bytes in flight has a fixed window and no model | `transport.congestion_controller` |
| Loss detection | The ACK of a packet that counted as lost raises the packet and time thresholds, and undoes the window's reduction | |
| ECN | ECT(0), while the path passes validation, and until it marks every packet for 8 round trips. Two probe timeouts in a row start a new test, and end the marking if they interrupt one. So does one probe timeout before the first ACK after a handoff or migration. An ACK has no mark while nothing is in flight | `transport.ecn` |
| Path MTU discovery | From 1,200 to 1,452 bytes, with black hole detection. After a handoff, one packet at a time tests the inherited size | `transport.max_udp_payload_size` |
| Migration | NAT rebinding and active migration, also between IPv4 and IPv6 | |
| Connection IDs | 2 are active. The first packet after a handoff replaces both | |
| Timeouts | 60 s idle, or the client's lower value. 10 s for a handshake, or 30 s while Handshake or 1-RTT packets arrive | `transport.idle_timeout`, `transport.handshake_timeout` |
| Keep-alive | Off, except [before the idle timeout](../docs/transport.md#silent-clients), each second while the client's Finished is missing, and at a third of the idle timeout while flow control blocks a writer | `transport.keep_alive_interval` |
| qlog | For one connection, with [`connection qlog`](../docs/observability.md#following-one-connection) | |

## New connection IDs in a full window

Data leaves 160 bytes of the congestion window for the new IDs of a handoff. If the window has just been reduced, they are the one
packet that RFC 9002 §7.3.2 allows. If probes or a reduction have already overfilled it, they wait for ACKs or for the next probe,
and the site forwards the client's packets meanwhile.
