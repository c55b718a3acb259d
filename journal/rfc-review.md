# Review of the transport against the RFCs

The transport is new and faces the Internet. Two models that had written none of it each read `crates/transport` (except
qlog) and the worker's packet admission against the RFC sources in `quicwg/base-drafts`.

## What was read

The first reading took the paragraphs with a MUST, a SHOULD, a RECOMMENDED or an error code, and all of RFC 9221. It found
11 mismatches. That method was a mistake: the second reading, of the full text, found 19 more. Several rules are in plain
prose or in a list after the keyword's paragraph, and one is in an appendix.

| RFC | Sections, all read in full | Compared with | Mismatches |
|---|---|---|---|
| 9000 | 1 to 4: streams, flow control | `streams/`, `buffer/` | 12, 13 |
| 9000 | 5 to 7: IDs, versions, handshake | `accept.rs`, `parameters.rs`, `connection/*_ids.rs`, the worker's `ingress.rs` and `admission.rs` | |
| 9000 | 8, 9: validation, migration | `token.rs`, `connection/{path,paths,migration}.rs` | 3, 4, 19, 25, 26, 28, 30 |
| 9000 | 10, 11: termination, errors | `connection/{close,idle,reset_tokens}.rs` | 8, 15, 29 |
| 9000 | 12 to 14: packets, ACKs, ECN, sizes | `connection/{receive,transmit}.rs`, `recovery/`, the socket options | 6, 14, 16 |
| 9000 | 15 to 20: formats, frames, error codes | `codec.rs`, `packet.rs`, `frame/`, `parameters.rs`, `error.rs` | 7, 17 |
| 9000 | 21, 22, A: security, registries, pseudocode | All of the above | 5, 18 |
| 9001 | 1 to 4, 7, 8: TLS | `connection/handshake.rs`, `tls.rs`, and rustls's ALPN and extension checks | 9, 20, 22 |
| 9001 | 5, 6, 9, 10, A, B: protection, key update, limits | `crypto/`, `packet.rs` | 10, 21 |
| 9002 | 1 to 6, A: RTT, loss detection | `recovery/` | 11, 23 |
| 9002 | 7, 8, B: congestion control | `recovery/`, `connection/send_limits.rs` | 1, 2, 24, 27 |

Rules for clients, 0-RTT, preferred addresses and ICMP do not apply, nor do NewReno's constants. The sample packets of
RFC 9001 appendix A were not replayed: in the tests, rustls and quinn derive the same keys independently.

## Mismatches of the first reading

The tests are in `crates/transport/tests/transport`. Those of rows 3 to 11 were written first, and all nine failed.

| | Section | Mismatch | Fix | Test file |
|---|---|---|---|---|
| 1 | 9002 §7 | A packet could exceed the congestion window by almost its own size | The packet is cut to the window's space | `recovery.rs` |
| 2 | 9002 §7, 9000 §21.9 | Each PATH_CHALLENGE or RETIRE_CONNECTION_ID got a packet outside the window. A client that never acknowledged grew the packet records, and the snapshot, without bound | At most 32,768 records. The packets now [obey the window](#departures-from-a-must) | `recovery.rs` |
| 3 | 9000 §8.1.4 | A NEW_TOKEN token lifted the anti-amplification limit for an hour, however often it was replayed | It only avoids the Retry | `address_validation.rs` |
| 4 | 9000 §9.5 | Without a spare client ID, one ID went to two addresses, even if the client had changed its destination ID | The new path waits for a spare ID | `address_validation.rs` |
| 5 | 9000 §21.5.6 (SHOULD) | A remote client could migrate to a loopback address | Such packets are dropped | `address_validation.rs` |
| 6 | 9000 §13.2.1 | After an ACK_FREQUENCY frame, a late packet could stay unacknowledged for ever | Ranges are reported while any packet is unreported | `late_input.rs` |
| 7 | 9000 §19.16 | Retiring an ID that was issued but not yet sent was accepted | PROTOCOL_VIOLATION | `late_input.rs` |
| 8 | 9000 §10.3 | Only datagrams with a valid short header were checked for a reset token | Every undecryptable datagram is | `late_input.rs` |
| 9 | 9001 §4.1.3 | CRYPTO data directly after a level's last message gave a TLS alert | PROTOCOL_VIOLATION | `late_input.rs` |
| 10 | 9001 §6.6 | After the integrity limit, the closing state still decrypted and answered packets | It drops them | `late_input.rs` |
| 11 | 9002 §5.2 (SHOULD) | `min_rtt` survived persistent congestion | It restarts | `late_input.rs` |

For row 3, a filter of used tokens was rejected: it needs state that all nodes share, or each worker accepts the replay once.

Admission had four gaps against §21.2 and §21.6. The tests are in `crates/node/tests/worker/admission.rs`.

| Gap | Fix |
|---|---|
| `max_connections_per_address` and `max_handshakes_per_second` were parsed and ignored | Enforced. Only validated addresses count, so a spoofer cannot lock an address out |
| A failed handshake stayed in the table for 3 PTOs and did not count towards Retry. Invalid Initial packets could fill the table, so that real clients and handoffs were refused | It counts as half-open until it is removed |
| With a small `max_connections`, spoofed handshakes filled the table before Retry started | Retry starts at half of each limit |
| One half-open handshake delayed "safe to stop" by the 10 s handshake timeout. The flood benchmark hid it: its clients had a 5 s idle timeout | A full drain ends handshakes after 4 s, which still allows two retransmissions. The flood uses 60 s |

## Mismatches of the second reading

The tests of rows 12 to 24 were written first, and all 13 failed. The reviewer fixed those. The transport's author fixed
rows 25 to 30, and the reviewer read the changes.

| | Section | Mismatch | Fix | Test file |
|---|---|---|---|---|
| 12 | 9000 §3.5, §13.3 | No STOP_SENDING for a stream with a FIN and a gap | It is sent until acknowledged | `stream_signals.rs` |
| 13 | 9000 §4.1 (SHOULD) | A client that paused reading for the idle timeout lost its connection and the waiting data | BLOCKED frames repeat at a third of the timeout | `stream_signals.rs` |
| 14 | 9000 §13.3 | A BLOCKED frame was sent after its writer had finished or reset | It is cancelled | `stream_signals.rs` |
| 15 | 9000 §10.1 | A handshake was abandoned silently, before the advertised idle timeout | One CONNECTION_CLOSE, in a Handshake packet | `handshake_errors.rs` |
| 16 | 9000 §13.2.1 (SHOULD) | A gap before an ACK-only packet was reported up to 25 ms late | The next ack-eliciting packet is acknowledged at once | `late_input.rs` |
| 17 | 9000 §19.7 | An empty NEW_TOKEN frame got the client's error code | PROTOCOL_VIOLATION | `violations.rs` |
| 18 | 9000 §A.4 | After ECN failed on one path, stale counts made it fail on the next | The latest counts are the baseline | `estimators.rs` |
| 19 | 9000 §9.4 | A congestion mark on the old path reduced the new path's window | It is ignored | `estimators.rs` |
| 20 | 9001 §4.1.3 | CRYPTO data far beyond a finished level gave CRYPTO_BUFFER_EXCEEDED | PROTOCOL_VIOLATION | `handshake_errors.rs` |
| 21 | 9001 §6.6 | Forged Handshake packets did not count towards the integrity limit | They count | `handshake_errors.rs` |
| 22 | 9001 §8.4 (SHOULD) | A `legacy_session_id` was accepted | PROTOCOL_VIOLATION | `handshake_errors.rs` |
| 23 | 9002 §5.3 (SHOULD) | The ACK delay of Handshake packets inflated the RTT | It is subtracted | `estimators.rs` |
| 24 | 9002 §7.6.2 | Packets sent before the first RTT sample established persistent congestion, so a lossy handshake ended at the minimum window | They do not | `estimators.rs` |
| 25 | 9000 §8.2.1, §8.2.2 | A small congestion window left PATH_CHALLENGE and PATH_RESPONSE unpadded | They wait for 1,200 bytes | `window_limit.rs` |
| 26 | 9000 §9.4 | A probe on a standby path gave an RTT sample and counted in ECN validation | It does neither | `paths.rs` |
| 27 | 9002 §7 | Standby probes and the handshake's keep-alive obeyed no window | Both do | `window_limit.rs` |
| 28 | 9000 §9.5 | After Retire Prior To, two paths could share the one new ID | The standby path is removed | `address_validation.rs` |
| 29 | 9000 §10.3.1 | A reset token was accepted from any address | Only from its path's | the worker's `resets.rs` |
| 30 | 9000 §8.2.3 | A migration could cancel the validation of the path's MTU, and its failure was ignored | It continues, and falls back | `paths.rs` |

For row 15, a close in an Initial packet was rejected. During a drain, it would refuse a client whose next Initial packet
reaches a serving node.

## Departures from a MUST

The first reading accepted three departures. The author has since removed two and narrowed the third, and the reviewer
checked each change against the text.

| Section | Departure | Now |
|---|---|---|
| 9002 §7 | Up to 32 packets with new IDs or path validation frames bypassed the congestion window | Data leaves 160 bytes of the window for new IDs. If a reduction takes them, §7.3.2 permits one packet |
| 9000 §10.3.1 | A client's stateless reset was compared only if its random ID matched the connection | Each worker compares every unmatched datagram. Routers hash the ID, so the owner gets it by chance, as §10.3 anticipates |
| 9000 §9.5 | A client without a spare ID kept its one ID if its address changed during a rotation | **It remains, as a last resort.** Spare IDs are now saved for this case |

A strict version of §9.5 was built first: the new path waited for a spare ID. It lost connections, because the retirements
that bring new IDs went to the dead address. So the server still sends one ID to two addresses if the client has no spare
one, and a rotation forced its change of ID or its retirements are outstanding. It also takes a standby path's ID if the
client retires the active path's without a new one.

A later change departs from RFC 9000 §13.2.1, and was not reviewed: an Initial packet that waited over 100 ms in the site
gets no ACK ([lost-finished.md](lost-finished.md)).

One departure from prose is deliberate too. §10.1 discards a connection one idle timeout after the first unanswered packet.
After an unanswered liveness test the server waits until twice the idle timeout, up to 44% of it longer by default, because
a client with a full window answers only at its next probe timeout.

The review of these changes found one new mismatch, which was fixed: challenges repeated after at most 1 s, also on a path
with a longer probe timeout (§9.4).

## Differences that the RFCs permit

| Section | Difference | Permitted by |
|---|---|---|
| 9000 §12.3 | Initial packet numbers start at random, and jump above another node's | 9002 §3 allows gaps |
| 9000 §8.1.2 | A Retry token that does not authenticate is treated as absent | §8.1.3: it may be another server's token |
| 9000 §12.2 | A new connection needs a valid Initial packet first in its datagram | §12.2: routing by the first packet |
| 9002 §6.2 | A probe timeout of 4 s or more with a full window declares all packets lost | §6.2.4 |
| 9002 §B.8 | The recovery period continues after persistent congestion | The pseudocode is an example, and this is slower |

## SHOULDs that are not followed

Rows 13, 22 and 23 were on this list. The others cost state or bytes, or gain a client nothing.

| Section | Recommendation | Why not |
|---|---|---|
| 9000 §2.3, 9221 §5.1 | An API for priorities | Datagrams go first, streams take turns, and each has reserved buffer space |
| 9000 §4.5 | FINAL_SIZE_ERROR on closed streams | It needs state for each closed stream |
| 9000 §8.1.4 | Accept a NEW_TOKEN token once | Row 3 |
| 9000 §8.2.1 | Send challenges no more often than Initial packets | With little allowance, up to 12 ACKs carry one. A client that has all its ACKs sends nothing to raise the allowance |
| 9000 §8.2.4 | Abandon a validation on a timer | If the client has retired the fallback path's ID, it continues until the idle timeout |
| 9000 §9.3 | A new token after a migration | Its lack costs one Retry, and only under load |
| 9000 §10.2 | A closing period after every close | An abandoned handshake has none, because it would delay a drain |
| 9000 §10.3 | Pad packets to 22 bytes more than the server's ID | It would enlarge ACKs to disguise resets that are rarely routed |
| 9000 §13.1 | Close on an ACK of an unsent packet | In the Initial space, another node may have sent it |
| 9000 §13.3 | Honour ACKs of packets that were declared lost | It needs their records, also in the snapshot |
| 9000 §13.3 | Retransmit before sending new data | Only within a stream, so that a bulk transfer's losses do not delay other streams |
| 9000 §17.4 | A random spin bit | It is 0 |
| 9000 §21.9 | Close connections that make no progress | Each frame's memory is bounded. CPU time for each connection is not limited |
| 9001 §6.5 | Wait 3 PTOs from the ACK before the next key update | The server needs the ACK, but counts from the client's first packet with the new keys |
| 9001 §6.5 | Keep old read keys for at most 3 PTOs | After a handoff at least 600 ms, for packets that a slow source forwards |
| 9002 §6.2.2 | An initial RTT of 333 ms | A draining node assumes 80 ms, to repeat a lost flight before the client turns to another node |
| 9002 §7.2 | Recompute the initial window when the MTU rises | 12,000 bytes is the smaller value |
| 9002 §7.7 | Bursts of at most the initial window | A burst is 2 ms at the pacing rate, up to 256 KiB, so that timer granularity does not cap the rate |

## Handoff state and packet number reuse

Every field of the transport was followed through `to_snapshot` and `from_snapshot`. No state that a client can observe is
lost. The omitted fields are derived, or restart on purpose: `min_rtt`, the MTU search timer and the order of streams.

- Only `finish_packet` encrypts for a connection, and it consumes the number in the same call. A panic between the two
  leaves the packet unsent. Each CONNECTION_CLOSE has a new number, and one counter spans all key generations.
- `Frozen` and `Prepared` cannot encrypt. That a snapshot is activated or resumed only once is the ownership protocol's duty.
- Initial keys derive from the client's ID, so each answer to a replayed Initial packet uses the same key. Numbers start at
  random below 2^30, so about 2^15 replays give a repeated pair. These keys are public, and nothing is lost.

## Fuzzing

The `webtransport` target found one bug, after 30 s: the probe application restored a header length above 9, and panicked
on the next byte. It now validates its saved state. The runner first limited wall time, which on a busy machine gave as
little as a quarter of the intended CPU time; it now limits CPU time.

Line coverage of the corpora showed that `tunnel` never reached reassembly (0%) and half of the record parser (54%), because
heartbeats are its only valid input. `tunnel_records` starts from valid records of every kind. At that time the corpora executed
93% of the transport crate's lines, and 89% of those of the ownership and WebTransport crates. That was not measured again.

After the second reading, each target ran 1,822 to 1,928 CPU-seconds on the code of commit 6730f8a that it exercises, with no
finding. A limit of 2,000 s gave about 1,900 s of measured time. Three targets reported a timeout because they had been
suspended for 580 s; their inputs replay in at most 64 ms.

## Flood

The figures in [tests/README.md](../tests/README.md#flood-test) are from an idle machine. On a shared one, at a load average
of 45 to 95, one run had a largest stall of 738 ms on the drained node and 1,569 ms on its peers, and in two others clients
failed to connect before the flood began. The first of them also showed that the test was wrong to expect exactly 15,000
moves: the workload replaces connections.

The largest stall was about 225 ms in every idle run, and the peers' clients saw it too, so the handoff does not cause it.
[Handshakes are now paced](outages.md#the-stall-under-a-flood), and the test has 6 workers on a node instead of 4. Three runs
then gave 170, 119 and 206 ms, so the stall is smaller and varies more, and its cause is still not known. The load generator
was up to 53 ms late in those runs.
