# KB774: replicated rooms split in a partition with a router on each side

**Found by** a model that repeated the check of [KB772](kb772-groups-run-without-a-lease.md) with replication.

**Workload.** Six nodes and two routers in `relay` mode had 300 members of rooms, and `site.eviction_timeout = "3s"`. Two nodes and a router were cut off from the other
members for 2.5 or 5 s, and clients reached both routers.

**Symptom.** After a takeover across the cut, a room had two copies in about a third of the runs. Once, two members got another event than the others.

| cause | fix |
|---|---|
| An owner freed the name of a room that had ended, before its standby had that entry. The takeover revived the room | The directory learns of the end after the commit |
| A recovery of the directory asked only for running and prepared groups. It missed a room that its owner had dropped, and that its standby had yet to promote | A standby reports its replicas as prepared, in each round |
| Probably: a protected connection joined a room that the standby lacked | See [KB583](kb583-failing-seeds-with-replication.md) |

**After the fixes,** none of 11 runs split. `room_has_one_copy_while_its_standby_can_revive_it` has such partitions. The directory's model check has no replicas.
