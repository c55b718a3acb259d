# KB180: a node with a retired connection ID key served after an outage

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** About a quarter of new clients failed if the node's network was down for its first seconds, or if the site was idle and under 10 s old.

**Cause.** With no voter the keys counted as compatible, and after 2 s the node was never checked again. A first fix only made a withheld node exit.

**Fix.** The check stays open until there is a verdict. Without a senior member, all members vote, the node included, if a node that started over 1.5 s earlier has other keys. A node that already has connections takes no more,
and exits when they have ended.

**Still open.** Nodes that start within 1.5 s of each other accept each other's keys, and a tie decides nothing. A vote among nodes that start together worked, but was
undone: the tests of a drain past a target with other keys, a chaos scenario among them, start their site that way.

**Tests.** `unfit_nodes::retired_key_is_rejected_after_an_outage_at_startup`, `retired_key_is_rejected_in_a_new_idle_site` and the one after them.
`known_issue_members_that_start_together_accept_incompatible_keys` and `known_issue_tie_of_two_new_nodes_with_incompatible_keys_withholds_neither` show what remains.

**Cost.** If most members of a new site have the wrong keys, a later node exits.
