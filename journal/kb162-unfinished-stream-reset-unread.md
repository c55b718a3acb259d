# KB162: a closed client's unfinished stream was reset before the backend had read it

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. A backend that answers each request got 200 of 20,000 bytes.

**Cause.** The reset came once the backend's machine had the bytes, and the backend's next write then failed.

**Fix.** The connector asks `sock_diag` what a local backend has not read. One on another machine gets the reset after 1 s of silence, or after 10 s, which can still be too early.

**Test.** `closed_clients::unfinished_stream_is_reset_only_after_a_backend_that_answers_has_read_it`.

**Cost.** A backend learns of a close only once it has read the client's bytes. The connector's unit allows `AF_NETLINK`.
