# A join skipped the checks of a drain's targets

- **Found by** a model testing the guards. A join moved a connection to a node that failed `check_dependency`, and froze one 41 times for a node that could not read its state version.
- **Cause.** A join needed only a link. The checks were part of a drain's choice of targets.
- **Fix.** Both ends of a link compare capabilities and environments, and tell their workers. A worker with dependencies moves a joining connection only to a node that has met all of them in a dial
  of the last 4 s. Otherwise it asks the controller for a dial. A mismatch that affects only some connections, such as a missing address family, is still refused by the target after a freeze.
- **Tests.** `join_moves_a_connection_only_to_a_node_that_meets_its_dependencies`, `node_that_cannot_read_the_state_version_is_no_join_target_whichever_end_has_dialled` and `requested_dial_is_made_once_and_checks_the_dependencies`.
- **Cost.** With dependencies, a TLS handshake every 2 s for each node that joins go to, and the first join after a pause waits for a status and a dial. Not measured. Nothing for other applications.
