# KB117: a WebTransport `stop` destroyed the stream's response

**Found by** two models, testing the guards and the transport.

**Symptom.** After `stop`, `write` and `finish`, the client got only RESET_STREAM 0x10d. A 404 was lost the same way.

**Cause.** The transport still reported a `Readable` event that was queued before `stop`. The layer had forgotten the stream, took it for a
new one, and rejected it.

**Fix.** The transport drops the `Readable` event of a stopped stream, for native applications too.

**Tests.** `session_end::queued_event_of_a_stopped_stream_does_not_reset_its_response`.

**Cost.** None.
