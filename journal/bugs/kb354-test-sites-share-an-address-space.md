# KB354: the sites of concurrent tests blocked each other's nodes

**Found by** a model repeating CI's tests.

**Symptom.** With pauses of 20 to 200 ms, 6 of 141 runs of the `embedded` tests failed, at 2 to 4 copies on 4 cores with 32 test threads each. Drains were refused for lack of a serving
node, and cordoned nodes refused clients. Five tests other than that of KB346 were affected. The same tests passed 2,895 of 2,895 runs with one process each.

**Cause.** The tests were wrong: they started 25 sites at once in one process. Their threads queued for the kernel's lock on the address space, in `mprotect`, `mmap` and page faults.
A control thread waited up to 0.5 s in its first receive calls with one copy running, and up to 1.6 s with two. A member is unreachable after 0.7 s without a heartbeat.

**Fix.** A process runs one `Site` at a time. No assertion has changed. At 12 copies with the same pauses, 0 of 107 runs fail.

**Tests.** `cargo test -p quic-handoff-cli --test embedded`.

**Cost.** Those tests take 20 s instead of 8 s.
