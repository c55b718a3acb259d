# KB295: an upgrade reported no loss although panics had closed its clients

**Found by** a model reviewing the fix of [KB287](kb287-upgrade-completes-after-closing-all.md).

**Symptom.** `handle_event` of the new build always panicked. With clients of 5 Hz, or with fewer than 8 addresses, the upgrade completed
and reported nothing.

**Cause.** A drain counts closes only on a target that has failed, and most of these clients had confirmed it first.

**Fix.** The takeover reads the interim node's own count. Panics in 2 connections and 1 in 8 arrivals undo the upgrade, or are reported as a
loss if the old process has exited. A build whose panics begin later cannot be noticed.

**Test.** `embedded::callbacks::upgrade_to_a_build_that_panics_for_some_connections_is_undone_and_reports_them`.

**Cost.** Two more status requests. A client that holds an eighth of a node's connections, and can cause a panic in each, can fail its
upgrade.
