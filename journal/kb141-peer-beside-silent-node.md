# SIGTERM closes rooms if the only peer started while another node was silent

- **Found by** a model reading the code for the independent check. **Open.** `drain` is refused and names `declare-dead`, but SIGTERM closes the rooms after `drain.timeout`.
- **Cause.** A new process holds no group until every member has acknowledged it or is proven dead. The silent node would otherwise take a census without it.
- **Failed attempt.** We let the peer enroll without that acknowledgment. The rooms then moved. But when the silent node returned and heard of the source's restart before it heard the peer,
  it found no holder, and created a second room: `enrollment_without_the_silent_nodes_acknowledgment_creates_a_second_group`. The source cannot prevent that, because its successor remembers nothing.
- **Not tried.** The returning node could keep a dead member on its roster until a router confirms that it knows every node. That needs every node on the new release, a router, and a new model check.
- **Test.** `known_issue_groups_cannot_leave_for_a_peer_that_started_beside_a_silent_node`.
