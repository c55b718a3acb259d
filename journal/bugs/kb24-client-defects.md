# KB24: three clients mishandle a key update or a reset (partly fixed)

**Found by** the interoperability suite.

**Symptom.** s2n-quic was closed if packets were reordered around a key update. quiche ignores a stateless reset after a handoff, and quic-go
ignores any, so they wait for their idle timeout after a crash.

**Cause.** s2n-quic 1.91 sends with the keys of the latest packet that it received, even a delayed one. If its own packets are then reordered, the server
saw old keys on a higher packet number, and closed with KEY_UPDATE_ERROR. If no newer packet follows, it keeps the old keys, and the server drops all its packets.

**Fix.** The server drops the one packet that contradicts the order, and answers a packet that may have the previous keys with one PING. It accepts no packet that it refused before.
Six s2n-quic clients sent datagrams for 20 s through a proxy with 12 ms of jitter, with a key update every 100 packets: 5 were closed before, and none after.

**Failed attempt.** A PING after every key update. quinn updates its keys early, so it added a packet to most connections, and failed a test that counts probes.

**Still open: the resets.**

- quiche 0.30.2 compares a packet only with the token in the server's transport parameters. That token depends on the first owner's incarnation and on the
  ID's serial, and neither is in a later ID. A token that depends only on the connection key could be sent in a second reset. But `f22cd66` would then compute a
  wrong token for every client's first ID, so crashes in a mixed site would go unreported to all clients. It was not built.
- quic-go with an empty connection ID checks no token. No packet that a node can build without the connection's keys ends its connection.
  In 0.46, `Transport.handlePacket` gives every short-header packet to the connection of the empty ID, and `maybeHandleStatelessReset` refuses a long header.

**Tests.** `key_update::client_that_briefly_returns_to_its_previous_keys_survives_reordering` and `client_that_stays_with_its_previous_keys_gets_one_packet_with_the_current_ones`.
The interoperability suite runs both ignored resets with the real clients, and records them as known failures. Its capture must show that
the client got a reset with an issued token. quiche must end its connection if that is the handshake's token.
`known_issue_reset_after_a_handoff_lacks_the_only_token_that_quiche_checks` shows quiche's cause without it.

**Cost.** A departure from RFC 9001 §6.4, which `docs/transport.md` lists. The dropped packets' DATAGRAM frames are lost.
