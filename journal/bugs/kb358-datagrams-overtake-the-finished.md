# KB358: tests counted datagrams that overtook the client's Finished as lost

**Found by** a model repeating CI's tests while random threads were stopped for 20 to 200 ms.

**Symptom.** Four `fast_path::` tests that require no lost datagram failed in 12 of 40 runs.

**Cause.** The tests were wrong. A router's kernel forwards 1-RTT packets, while the Finished waits for the router's process. A node keeps only the latest
1-RTT packet that precedes the Finished, as [RFC 9001 §5.7](https://www.rfc-editor.org/rfc/rfc9001#section-5.7) allows.

**Fix.** The clients of `connect_voice_clients` start their traffic when HANDSHAKE_DONE arrives. The assertions are unchanged, and so is every other
workload. None of 100 runs fails.

**Cost.** These tests send no datagram in a connection's first round trip after the Finished.
