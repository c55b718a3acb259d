# KB24: three clients mishandle a key update or a reset (open)

**Found by** the interoperability suite.

**Symptom.** s2n-quic is closed if packets are reordered around a key update. quiche ignores a stateless reset after a handoff, and quic-go
ignores any, so they wait for their idle timeout after a crash.

**Cause.** s2n-quic 1.91 returns to its old keys. quiche checks only the token of the handshake's connection ID. quic-go with an empty
connection ID checks no token.

**Not fixed**, after reading the code and the specifications; nothing was built.

- RFC 9001 §6.4 requires KEY_UPDATE_ERROR for old keys on a higher packet number. Accepting them would keep retired keys in use at the
  client's will. The server cannot prevent reordering, or an update that the client starts.
- A reset for quiche needs the token of an ID that the client no longer sends, and that died with its owner. Deriving one token from the
  connection key would give all its IDs the same one, which RFC 9000 §10.3.2 forbids.
- No packet that a node can build without the connection's keys ends quic-go's connection.

**Tests.** The interoperability suite records both ignored resets as known failures. No test reorders packets for s2n-quic.

**Cost.** None.
