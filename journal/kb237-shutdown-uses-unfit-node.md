# KB237: SIGTERM moves connections to a node that fails `check_dependency`

**Found by** a model testing groups. **Open.**

**Symptom.** If the fit targets lack room, SIGTERM and `--on-timeout close` also use a node that fails `check_dependency`.

**Cause.** Dependencies are listed for a whole node, so only `restore` can tell which connections need the missing one. The gateway's does.

**Rejected.** Excluding such a node. The drain would then close every connection, also those that work there. A complete fix needs
dependencies for each connection in the application's interface.

**Test.** `known_issue_drain_that_closes_uses_a_node_that_fails_check_dependency`.
