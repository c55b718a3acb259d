# KB546: one of only two nodes blocks half of the new group names

**Found by** reasoning about [the directory's lanes](../directory-lanes.md). **Open.**

**Cause.** A creation needs two of a shard's three leaders. With two nodes, one of them is two of those. The names work again with its eviction or a proof of its death.

**Why it is open.** The silent node may be running behind a partition, and may create names there. Two nodes alone cannot tell which of them is cut off, so each name can belong to at most
one side: one of the two loses at least half. A router could break that tie, but only as the leader of a third lane. A router has no worker, peer link or directory, so that is a new protocol.
A third node or `site.fence_command` avoids the bug.

**Test.** `known_issue_rooms_are_not_created_while_one_of_two_nodes_is_silent`.
