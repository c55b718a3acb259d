# KB772: a handoff runs groups that have no lease (fixed)

**Found by** a model that cut voters off from a site with rooms, with `site.eviction_timeout = "3s"`.

**Symptom.** `load` reported rooms with two copies at once, against G1, whenever a node and a router were cut off together for 4.5 s. A cut of 8 s, or of the node
alone, showed none.

**Cause.** The node's rooms stopped at the end of its lease, and their members' requests queued. Each freeze first carries out all queued requests, and did not check
the lease. When the cut ended, the node handed off joining connections for 40 ms before it learned of its eviction. So the old rooms answered although the site had created
them again. Each entry for a standby did the same, and a drain could have moved a stopped group.

The simulator's check of G1 asks the worker whether it may run groups, and its one scenario with an eviction had no handoff before the groups ended.

**Fix.** While groups wait for a renewal, no request is carried out and no group moves. A connection with a queued request stays, and no entry is written while one is queued.

**Test.** `rooms_without_a_lease_run_neither_for_a_handoff_nor_for_a_standby`. Its three seeds without replication fail without the fix.

**Cost.** With replication, such a worker sends its clients nothing that needs a commit, for up to 3 s.
