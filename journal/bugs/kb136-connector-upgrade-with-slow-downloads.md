# KB136: slow downloads made a connector's upgrade stall or fail

**Found by** a model following up the gateway. With 3,000 slow downloads, all clients stalled for 720 to 864 ms. With 4,500, the upgrade failed.

**Cause.** The freeze carried every channel's buffers, of up to 128 KiB each.

**Fix.** The old process copies the buffers in batches while it serves (`connector/copies.rs`). The freeze carries only what was appended since. That
covers uploads and a closed client's stored bytes too. With 3,000 downloads, three upgrades stalled other clients for 59 to 72 ms, against 26 to 37 ms before them.

**Limit.** An upgrade from `f22cd66` has no copy, because the old process must send it. This fix caused KB183.

**Tests.** `freeze_carries_no_buffered_bytes_of_slow_readers_and_slow_backends` and
`streams_are_exact_if_their_buffers_change_between_the_copy_and_the_freeze`.

**Cost.** The request and the offer each have a trailing flag, which `f22cd66` ignores.
