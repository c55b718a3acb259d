# KB262 (partly fixed): joins did not cross a cut link once one of its ends had restarted

**Found by** a model checking clients' histories.

**Symptom.** With the link between two nodes cut, one of them was drained and restarted. Each join of its new clients to a room on the other failed after 5 s, until the repair. No connection was lost.

**Cause.** Handoff messages pass through a third member, but their key comes from a direct TLS connection between the two processes.

**Fix.** A join already moves with its connection. If the group's node is reachable only through a relay and has no link, the connection moves to that relay if it is a node, or else to a random
node that has a link to the local one, and the join goes on there. Each such step waits as long as the join has lasted, and at least 0.1 s, so a join makes at most six.

**Tests.** `rooms::joins_cross_a_cut_link_after_one_end_has_restarted` and `joins_find_the_only_node_that_has_a_link_to_a_restarted_one`.

**Cost.** Such a join takes 0.1 s and one handoff more. No message has changed.

**Still open.** If only a router reaches both nodes, as in a site of two, the joins still fail:
`known_issue_joins_do_not_cross_the_cut_link_of_two_nodes_after_one_has_restarted`. By reading, `send_message` between the two nodes needs the key too.
The TLS handshake would need a relay of its own, which is a new protocol. A third member must not learn the key, so it cannot pass one on.
