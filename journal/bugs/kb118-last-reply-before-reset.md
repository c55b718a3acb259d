# KB118: a backend's last reply was lost if it closed with unread input

**Found by** a model testing the gateway. 39 to 43 of 50 clients got only a reset, and not the error message before it.

**Cause.** The node reset the stream at once, which discarded the bytes that it had just queued. The connector also stopped reading when a write
failed, although the socket still held the reply. `forward` had the same mistake towards its local client.

**Fix.** The connector reads to the end, and reports the reset after the last byte. If that byte must wait, it stops the client's writes first. The node
resets once the client has acknowledged everything, and then 100 to 200 ms later if it had to wait. `forward` waits until its local client's
machine has the reply.

**Limit.** quinn, and most QUIC libraries, discard unread bytes at a RESET_STREAM, where Linux's TCP keeps them. A client application that reads later
than that still misses the reply. Ending the stream with a FIN instead would present a truncated download as complete, so that was rejected.
Over plain TCP a client that read 1 s after the reset still got the reply, so this is a real difference. The server cannot remove it: no frame tells that an application has read a few bytes,
any fixed delay loses to a later reader, and a client that never gets the reset waits for ever. RESET_STREAM_AT would, but quinn does not implement it.
`stream_ends::known_issue_client_that_reads_after_the_reset_misses_the_last_reply` is expected to fail.

**Tests.** `stream_ends::last_reply_precedes_the_reset_of_a_backend_that_closes_with_unread_input`, `simulation::resets`, and
`forward::reply_reaches_a_local_client_that_writes_on_after_the_backend_has_closed`.

**Cost.** Such a reset comes a round trip and up to 200 ms later. `Connection` has a new method, `count_unacknowledged_bytes`.
