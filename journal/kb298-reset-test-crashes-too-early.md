# KB298: the interoperability suite's `reset_after_handoff` failed now and then with quiche

**Found by** CI.

**Symptom.** quiche is expected to ignore that reset ([KB24](kb24-client-defects.md)), and its connection ended. With 64 runs at once, that
happened in 114 of 600, and in 29 of 128 on `2de3c6b`.

**Cause.** The test killed the new owner about 0.1 s after the drain. The former owner then forwarded or retransmitted some dozens of
packets, and the restarted node answered them with the token of the handshake's ID, which quiche does check. The connection had ended, so
those resets were right. Why the former owner still had such packets is not known.

**Fix.** The test waits 1.5 s before the crash, and 128 of 128 such runs passed. Its assertions are unchanged, and every client must now
recognize the token of its current ID. Waiting until no node had a lookup did not help.

**Test.** `quiche::reset_after_handoff`.

**Cost.** 1.5 s for each of these cases.
