# KB33: the connector closed backend sockets with acknowledged bytes unsent

**Found by** models testing the gateway. A backend got 244,079 of 1,000,000 acknowledged bytes after the client's STOP_SENDING, 800,445 of
1,200,000 when it read for over 30 s after the client's close, and 127,000 of 500,000 when it half-closed and paused for 6 minutes.

**Cause.** The connector took "written to the kernel" for "delivered". A closed socket answers the backend's next write with a reset, and Linux
gives up on a closed socket whose peer keeps a zero window. The 30 s limit after a close ignored progress.

**Fix.** The connector confirms a stream's end only when `TIOCOUTQ` is 0, so the node keeps the channel until the backend's machine has it all.
A channel that no node has lingers (`connector/linger.rs`): its output is discarded until the backend closes. Its limit is 10 minutes without
progress, and then a reset that is counted and logged. An unfinished stream of a closed client is also delivered before its reset.

**Rejected.** Keeping a stopped channel at the node until the backend's FIN: a cancelled endless download would cross the link forever.

**Review.** A reviewing model broke the first version twice. An unfinished stream was reset once the backend's machine had it, so a backend that
answers each request lost its unread ones. And beyond 256 lingering channels the oldest were closed unread. The connector now asks `sock_diag` what a local
backend has not read. At 256 it withholds further confirmations, so the client's new streams wait.

**Limit.** TCP does not show what a backend on another machine has read. The time that it gets is an estimate (`docs/gateway.md`).

**Tests.** `stream_ends::stopped_stream_delivers_its_whole_upload_to_a_backend_that_answers`,
`socket_stays_open_until_a_half_closed_backend_has_the_upload`, `upload_that_a_half_closed_backend_discards_is_counted`, `simulation::linger`, and in `closed_clients`
`unfinished_stream_is_reset_only_after_a_backend_that_answers_has_read_it` and `hundreds_of_finished_streams_wait_for_a_backend_that_starts_late`.

**Cost.** A backend learns of a client's close only once it has read that client's bytes. The connector's unit allows `AF_NETLINK`.
A backend that goes on writing to a cancelled stream gets its error after 30 s, not at once. Two more system calls for each event of a
half-closed stream; not measured. The handover state has a trailing list that `f22cd66` ignores.
