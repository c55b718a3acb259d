# KB310: a drained node kept header protection keys

**Found by** a model that scanned the memory of a release build.

**Symptom.** After a node had restored 12 connections and passed them on, its heap held the client's header protection key of all 12.

**Cause.** Header keys are stored inline, and three derivations returned them by value: the restore, the end of a handshake, and the Handshake
level. Copies stayed in the caller's stack frame, which is not cleared, and reached the heap in the unused bytes of other values, as in
[KB242](kb242-key-in-status-report.md).

**Fix.** The 1-RTT keys are written into the connection inside the frame that is cleared. The header keys of the Initial and Handshake levels are boxed.

**Test.** `drained_node_holds_no_key_of_its_connections` now scans for header keys. Without the fix it found 175 copies of the Handshake level's.
The copies of the 1-RTT key depend on the stack layout, so they were checked with the finder's scan of the release build.

**Cost.** Four more allocations for each handshake. Not measured.
