# KB25: a panic in `poll` or `flush` stopped the node with its connections

**Found by** the documents, as a known limit.

**Symptom.** A panic in either method ended the worker's thread, and the node exited at once. The probe panicked there when its history's
disk was full.

**Cause.** Only calls for one connection or group were inside a panic boundary.

**Fix.** The worker catches both panics and goes on, so the node drains as at SIGTERM, and then exits with the same error. Going on for good
was rejected, because the node would look healthy with a broken application. The probe's history now reports a failed write only in `flush`,
so that it closes no connection. [KB222](kb222-panic-in-a-reporting-method.md) did the same for the methods that only report.

**Tests.** `embedded::callbacks::panic_outside_any_connection_drains_the_node_before_it_stops`.

**Cost.** During that drain, packets leave although `flush` has failed. A method is not called again after 100 panics.
