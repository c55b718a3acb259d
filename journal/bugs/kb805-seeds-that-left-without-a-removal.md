# KB805: seeds that have left without a removal block groups after a full restart

**Found by** stopping both nodes of `init` after two others had joined, and then restarting those together. All 10 joins of rooms failed.

**Cause.** `join` writes up to eight live nodes as seeds, and a directory starts only on a node whose seeds are all up or removed. Spot machines need no `remove`.

**Fix.** The seeds only keep two sides of a new site from starting a directory each, because each side can create a registry. So the registry now records that a directory has run,
and from then on no seed is required: that registry lists every node with groups. A reinstalled side has no such record, so [KB545](kb545-reinstalled-seeds.md) is no wider.

**Rejected.** Exempting only joined nodes, which leaves a site of `init` whose seed was evicted. Requiring most seeds, which a reinstalled majority satisfies.

**Test.** `rooms_start_after_all_nodes_restart_without_a_seed_that_has_left`.
