# KB130: up to 15 finished streams kept counting against the limit

**Found by** a model testing the transport with real clients.

**Symptom.** After 15 finished streams, quinn could open only 113 of 128.

**Cause.** MAX_STREAMS waited for an eighth of the limit, unless the server saw the client near it. It cannot see a stream on which nothing
was sent.

**Fix.** Each closed stream's credit is returned at once. Reacting to STREAMS_BLOCKED would not serve Chromium, which rejects the call
instead of waiting.

**Tests.** `resource_limits::finished_streams_do_not_count_against_the_limit`.

**Cost.** Up to one more small packet, and its ACK, for each stream. Not measured.
