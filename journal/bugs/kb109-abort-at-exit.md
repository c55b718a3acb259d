# KB109: a node aborted if a TLS handshake started while it exited

**Found by** a model following up leads.

**Symptom.** 20 of 322 exits ended with SIGABRT.

**Cause.** An exit handler of AWS-LC frees its generator while detached threads still run.

**Fix.** Dropping a `TcpServer` waits up to 2 s for its connections' threads, which also covers programs that embed a node. Other threads use TLS too, such as those that dial. So
`node`, `router` and `connector` end with `_exit`, which runs no handler.

**Tests.** `dropped_server_has_no_running_connection_thread` in the `io` crate.

**Cost.** An exit can take up to 2 s longer for each listener with a blocked connection.
