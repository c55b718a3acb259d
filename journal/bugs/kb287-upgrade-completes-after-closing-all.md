# KB287: an upgrade completed although the new build had closed every connection

**Found by** a model reviewing the fix of [KB253](kb253-upgrade-to-a-panicking-build.md).

**Symptom.** `handle_event` of the new build always panicked. 100 of 100 clients were closed, the old process exited, and the broken build
served.

**Cause.** The first drain succeeded, because no connection was left to take back, and the takeover read only its state. An undone upgrade
also omitted that drain's losses.

**Fix.** The upgrade is undone if that drain lost over half of what it moved, and then exits with 6. The closed connections are still lost:
a client can confirm a target before its application has had an event, and a closed connection cannot move back.

**Test.** `embedded::callbacks::upgrade_to_a_build_that_closes_every_connection_is_undone_and_reports_them`.

**Cost.** None.
