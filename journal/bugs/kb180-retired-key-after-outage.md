# KB180: a node with a retired connection ID key served after an outage

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** About a quarter of new clients failed if the node's network was down for its first seconds, or if the site was idle and under 10 s old.

**Cause.** With no voter the keys counted as compatible, and after 2 s the node was never checked again. A first fix only made a withheld node exit.

**Fix.** The check stays open until there is a verdict. Without a senior member, all members vote, the node included. A node that already has connections takes no more,
and exits when they have ended.

In a tie, the half with the lowest site address serves. The other half is withheld but still votes, so a later majority can reverse that.

The vote among nodes that start together was once undone, because a test and a chaos scenario of a drain past a target with other keys started their site that way.
Those now give the running target its other key by reloads, with the same key ID and assertions.

**Tests.** `unfit_nodes::retired_key_is_rejected_after_an_outage_at_startup`, `retired_key_is_rejected_in_a_new_idle_site`,
`only_the_minority_exits_when_members_start_together_with_incompatible_keys` and `tie_of_two_new_nodes_with_incompatible_keys_withholds_one`.

**Cost.** If most members of a new site have the wrong keys, the others exit.
