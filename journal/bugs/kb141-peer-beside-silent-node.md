# SIGTERM closes rooms if the only peer started while another node was silent

- **Found by** a model reading the code for the independent check. `drain` is refused and names `declare-dead`, but SIGTERM closes the rooms after `drain.timeout`.
- **Cause.** A new process holds no group until every member has acknowledged it or is proven dead. The silent node would otherwise take a census without it.
- **Failed attempt.** We let the peer enroll without that acknowledgment. The rooms then moved. But when the silent node returned and heard of the source's restart before it heard the peer,
  it found no holder, and created a second room: `enrollment_without_the_silent_nodes_acknowledgment_creates_a_second_group`. The source cannot prevent that, because its successor remembers nothing.
- **No fix keeps G1.** Let S be the silent node, A the source, and B a peer whose earlier process left before S was cut off. In one run B never returns, A loses power, and
  an operator declares A dead at S. The documents promise that S then creates A's names again. In another run B returns and takes A's groups before A loses power.
  S has the same inputs in both, and a disk changes nothing, so it creates a second group. So B must not take groups that S may later create, and a stop must close them.
- **Test.** `known_issue_groups_cannot_leave_for_a_peer_that_started_beside_a_silent_node`.

**Since [the registry](../registry.md).** Fixed. The argument above assumed that S decides alone. It now finishes no recovery without a current copy of the registry, which lists B
(`rooms_move_to_a_peer_that_has_started_beside_a_silent_node`). It needs a quorum.
