# KB786: an upgrade in place of a C program lost whole groups (fixed)

**Found by** a C++ server of the probe protocol with matches, under `load --workload many-streams`.

**Symptom.** In 3 of 4 runs of that workload with an upgrade, and once in `examples/c/run`, the members of one or more groups got no further reply. The program's calls for them gave `QH_ERROR_ABSENT`.

**Cause.** A source sends a group's COMMIT before it has removed all members, unless the target is in its own process, which it recognized by the server ID. An upgrade runs two nodes in
one process. The new node activated the group, and the interim node's late `remove` then deleted it from the tables that all workers share. The first guess, a move between two workers, was wrong.

**Fix.** A worker removes only its own entries, and a node and its interim node count as one process. With the first part alone, 15 upgrades lost nothing. No test covers the second part.

**Test.** `late_removal_by_the_previous_worker_leaves_the_group_running`.
