# KB298: the interoperability suite's `reset_after_handoff` failed now and then with quiche

**Found by** CI.

**Symptom.** quiche is expected to ignore that reset ([KB24](kb24-client-defects.md)), and its connection ended. With 64 runs at once, that
happened in 114 of 600, and in 29 of 128 on `2de3c6b`.

**Cause.** The test was wrong. It killed the new owner about 0.1 s after the drain. By reading, the router then still had its copies of the
packets with the drained node's ID, which it keeps for 1 s, and routed them again. They were answered with the token of the handshake's ID,
which quiche does check. The connection had ended, so those resets were right.

**Fix.** The case waits 1.5 s before the crash, and 128 of 128 such runs passed. Waiting until no node had a lookup did not help.

A model that checked the change found that quiche and quic-go no longer met a crash just after a handoff. So `immediate_reset_after_handoff` has the
original timing, for every client. In it, quiche's connection must end exactly if the capture has a reset with the handshake's token. The other clients'
assertions are unchanged.

**Tests.** `quiche::reset_after_handoff` and `quiche::immediate_reset_after_handoff`.

**Cost.** Nine more tests, and 1.5 s for each of nine.
