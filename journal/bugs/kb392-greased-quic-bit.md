# KB392: clients that greased the QUIC bit waited for seconds

**Cause.** A client with a token of a previous server that supported RFC 9287 clears the bit in half of its first packets, which were dropped.

**Fix.** Long headers may have either value. The extension is not advertised, because 0.1.1 would drop such 1-RTT packets after a rollback.

**Test.** `handshake_packets_may_grease_the_quic_bit`.
