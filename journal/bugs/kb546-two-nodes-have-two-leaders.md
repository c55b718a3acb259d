# KB546: one of only two nodes blocks half of the new group names

**Found by** reasoning about [the directory's lanes](../directory-lanes.md). **Open.**

**Cause.** A creation needs two of a shard's three leaders. With two nodes, one of them is two of those. The names work again with its eviction or a proof of its death.

**What a fix needs.** A lane that a router can lead.
