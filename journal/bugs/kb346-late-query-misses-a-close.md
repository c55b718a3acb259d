# KB346: a drain missed the closes of a faulty target if it asked late

**Found by** CI, in which `drain_stops_using_a_target_that_closes_its_connections_on_arrival` ended with no failed target.

**Symptom.** With pauses of 50 to 200 ms, 6 of 200 runs of that test counted fewer `unrecovered` connections than the clients had lost. If a drain misses every close, it exits with 0.

**Cause.** A target reported a close only while it had the connection, which is three probe timeouts: about 80 ms on a short path. A later query got "absent". That counts
as no loss, and widens the target's window.

**Fix.** A worker keeps the last response of the latest 1,792 or more connections that it closed after a handoff and before a confirmation. Messages are unchanged. With the same pauses, 0 of 400 runs fail.

**CI's own failure did not repeat** in 750 runs. One pause after the first batch explains it. So does a drain that [KB354](kb354-test-sites-share-an-address-space.md) refuses, or a healthy target that takes
every connection while the faulty one's link is being set up, which is right. The test now prefers the faulty target, and first waits until the source knows that its peers serve.

**Rejected.** A longer closing period. The closed connections would delay the target's own drain.

**Tests.** `close_on_arrival_is_reported_to_a_query_after_the_closing_period`, and that test.

**Cost.** Up to 3,584 entries on a worker. A target of an earlier release still forgets its closes.
