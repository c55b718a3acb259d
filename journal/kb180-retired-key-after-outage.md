# KB180: a node with a retired connection ID key serves after an outage (open)

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** A node that was withheld for its keys became ready after a 2 s outage, and 62 to 80 of 300 new clients failed. A restart of its only peer
made that peer the withheld one.

**Cause.** With no voter, `has_incompatible_keys` reports compatible keys. After `CHECK_TICKS`, a node that is not withheld is never checked again.

**Partial fix.** Since `2ce39f4` the node exits once the other nodes have answered, so it no longer waits in the withheld state.

**Still open.** The node serves with its retired key in two cases:

- Its network is down for its first seconds. After an outage of 3 s, 22 of 100 new clients failed.
- The site is idle, and its members started less than 10 s before the node, so none votes. 12 of 50 new clients failed.

A later check was not tried: by then the node can have connections, which an exit would lose.

**Tests.** `unfit_nodes::known_issue_retired_key_is_accepted_after_an_outage_at_startup` and
`unfit_nodes::known_issue_retired_key_is_accepted_in_a_new_idle_site`, both expected to fail.

**Cost.** That of KB78.
