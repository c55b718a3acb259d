# KB237: SIGTERM moved connections to a node that failed `check_dependency`

**Found by** a model testing groups.

**Symptom.** If the fit targets lacked room, SIGTERM and `--on-timeout close` also used a node that failed `check_dependency`.

**Cause.** Dependencies are listed for a whole node, so the drain relied on `restore` to refuse the connections that need the missing one. Nothing ensured that it does.

**Fix.** Such a node is used only if the application declares `checks_dependencies_in_restore`. The gateway does, so its sessions of a reachable connector still move.
A node that only lacks its enrollment is used as before, because it refuses each group itself.

**Rejected.** Excluding such a node for every application. One dead connector would then close the sessions of all others.

**Tests.** `shutdown::drain_that_closes_uses_no_node_that_fails_check_dependency`, which was expected to fail before, and
`drain_that_closes_uses_a_node_that_itself_refuses_what_it_cannot_serve`.

**Cost.** Without that declaration, such a shutdown closes the connections, also those that would have worked on the other node. No protocol changed.
