# KB111: idle TCP connections that reconnect made `/live` fail

**Found by** a model testing the product's guards.

**Symptom.** With 100 idle connections that reconnected after each close, 25 to 31 of 40 requests failed.

**Cause.** While every slot had a connection under 100 ms old, a new one was closed.

**Fix.** The new connection waits until the oldest unauthenticated one can be evicted, and later ones wait in a listen backlog of 4,096.
Evicting at any age was rejected, because a burst of TLS handshakes would abort each other.

**Test.** `request_is_answered_right_after_idle_connections_have_taken_every_slot` in the `io` crate.

**Cost.** A request waits about 100 ms for each 64 idle connections ahead of it on the metrics port.
