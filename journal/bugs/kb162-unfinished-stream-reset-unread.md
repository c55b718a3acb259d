# KB162: a closed client's unfinished stream was reset before the backend had read it

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. A backend that answers each request got 200 of 20,000 bytes.

**Cause.** The reset came once the backend's machine had the bytes, and the backend's next write then failed.

**Fix.** The connector asks `sock_diag` what a local backend has not read. One on another machine gets the reset after 1 s of silence, or after 10 s, which can still be too early.

**No fix for another machine.** TCP acknowledges what the kernel has, and its window does not show a read of a few bytes. So a backend that has read everything and waits
looks the same as one that has read nothing yet. The first needs a prompt reset, and the second none. A FIN would tell both that an abandoned stream is complete.
Plain TCP does worse: after the client's `close`, the same backend got 200 of 20,000 bytes and then EPIPE, with no delay at all. Running the connector beside the backend avoids the case.

**Tests.** `closed_clients::unfinished_stream_is_reset_only_after_a_backend_that_answers_has_read_it`, and
`linger::known_issue_silent_backend_on_another_machine_is_reset_before_it_reads`, which is expected to fail.

**Cost.** A backend learns of a close only once it has read the client's bytes. The connector's unit allows `AF_NETLINK`.
