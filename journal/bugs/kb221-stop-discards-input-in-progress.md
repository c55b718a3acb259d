# KB221: a stopping node discarded input that its application was still reading

**Found by** a model that reviewed the fix of KB32, as a lead. In virtual time, a slow reader got 172,032 of 250,000 acknowledged bytes.

**Cause.** A drain that closes its remaining connections, such as SIGTERM of a site's only node, gave their input a fixed 4 s, and itself 5 s.

**Fix.** Both times now run from the application's last progress. The node also extends systemd's stop timeout while there is progress.

**Tests.** `unread_input::stopping_node_keeps_input_for_as_long_as_the_application_takes_it` and `controller::tests::drain_that_closes_waits_while_the_application_takes_input`.
No test covers the message to systemd.

**Cost.** Such a stop lasts as long as the application reads. A supervisor with a fixed grace period, such as Kubernetes, can still kill it earlier.
