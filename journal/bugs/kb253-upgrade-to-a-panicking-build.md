# KB253: an upgrade to a build that panics ended the healthy old process

**Found by** a model testing the library.

**Symptom.** The new build panicked in `poll` or a reporting method once it had a connection. The old process still exited, the new node
panicked too, and a site's only node closed every client.

**Cause.** After a panic the interim node started its own shutdown ([KB25](kb25-panic-stops-node.md)), which waited for a peer. The takeover
asked only whether it had stopped.

**Fix.** An interim node only records the panic. Before the takeover asks the old process to exit, it reads that from fresh statuses. It
then has the old node serve again, and empties the interim node. A panic after that exit cannot be undone.

**Test.** `embedded::callbacks::upgrade_to_a_build_that_panics_with_connections_is_undone`.

**Cost.** Two more status requests inside the process. Not measured.
