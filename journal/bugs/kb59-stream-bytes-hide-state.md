# Buffered stream bytes kept a large state from being copied

- **Found by** a model testing handoffs. A connection with 40 MiB of state, no estimate and 64 KiB of unread bytes was frozen 20 times, and never moved.
- **Cause.** The freeze accepted any size if the connection had a copy, although that copy had only the stream bytes.
- **Fix.** It asks whether the copy has the state. A copy for which `can_freeze` was false saves the state in a later pass, instead of leaving it to the freeze.
- **Test.** `state_without_an_estimate_is_copied_although_stream_bytes_have_started_a_copy`.
- **Cost.** None.
