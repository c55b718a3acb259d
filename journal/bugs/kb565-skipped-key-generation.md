# KB565: a client that skipped a key generation was never heard again

**Found by** the random takeovers of `crates/protocol/transport/tests/transport/takeover.rs`.

**Symptom.** The server updated its keys, and an outage lost all of the client's packets with the new ones. quinn 0.11 then started an update of its own.
No later packet was decrypted, and the connection timed out.

**Cause.** quinn does not wait for an acknowledgment in the current generation (RFC 9001 §6.1). The previous and the next generation have the same Key Phase bit.
With no packet of the current one to compare packet numbers with, the server always chose the previous keys.

**Fix.** Until a packet of the current generation has arrived, the server tries the next keys too (`OneRttKeys::skips_generation`).

**Test.** `successor_follows_a_client_that_skips_a_key_generation`.
