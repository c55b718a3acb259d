# KB324: a connector's rollback to f22cd66 turned a backend's reset into a clean end

**Found by** a model testing the gateway.

**Symptom.** A slow reader whose backend had reset in mid-reply got a truncated reply with FIN.

**Cause.** This release keeps a socket that has reported its reset, to read the bytes before it. The kernel reports a reset only once, so `f22cd66` took the end of those bytes for a FIN.

**Fix.** Such a socket does not go to a process of `f22cd66`, which then reports the saved failure. If the rollback fails, the old process still has the socket.

**Test.** `mixed_releases::backend_reset_stays_a_reset_after_a_rollback_of_the_connector`.

**Cost.** The client does not get the bytes that were left in that socket, as always with `f22cd66`.
