# KB255: a browser's `transport.close()` discarded the acknowledged bytes of unfinished streams

**Found by** a model testing clients. Chromium and Firefox wrote 300,000 bytes and closed the session, and a backend that read late got about 128,000.

**Cause.** A browser follows the close capsule with RESET_STREAM on each open stream. The transport then discarded the unread bytes, and the gateway removed the channel.

**Fix.** The transport ignores a reset that belongs to the session's close, so the stream stays unfinished, as after a native client's close. That is any reset after the end of
the CONNECT stream, which Firefox puts into the same packet, and one with WT_SESSION_GONE or Chromium's 0x10f at any time.

**Rejected.** Deciding in the WebTransport layer: the bytes are gone before it gets an event. Ignoring Firefox's 0x10c at any time: other clients cancel one stream with it.

**Tests.** `unread_input::resets_of_a_browsers_close_keep_the_unread_input`, and `cancelled_stream_of_an_open_session_is_reset` for the opposite case.

**Cost.** One small allocation for each session. No format changed.

**Limit.** If Firefox's close takes several packets and the first is lost, the resets in the others look like cancellations.
