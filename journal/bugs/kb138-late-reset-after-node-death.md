# KB138: the backend's reset came 10.9 s after a node's death

**Found by** a model testing the gateway. The documents promise 9 s. The backend wrote once, 2.5 s after the death.

**Cause.** `TCP_USER_TIMEOUT` starts again at the first unacknowledged byte.

**Fix.** That of KB122: the connector times the last received segment. The reset came after 8.5 s, and after 8.4 s without the write.

**Test.** `silence_is_timed_from_the_last_received_segment`.

**Cost.** See KB122.
