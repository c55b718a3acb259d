# KB17: an old ID that routers hashed to a failed third node stalled its client

**Found by** the design, as a documented limit.

**Symptom.** A client that still used a stopped node's ID stalled for 1,225 ms in virtual time, with a routing lag of 500 ms, although its owner
was healthy. Behind ECMP, a cut peer link stalled clients for up to 1.3 s.

**Cause.** Routers hash a stopped node's IDs to a serving node, and sent to it until its failure was in their table. Nodes learnt of a cut link in the same way.

**Fix.** A router keeps a copy of each hashed packet for 1 s. When that node misses one heartbeat, the copies and later packets also go to another node,
which looks up the owner. Behind ECMP, the hop is acknowledged during a drain, so probes find a relay within milliseconds. The relay must be a third
node that has not drained. In a site of more than 8 routers, heartbeats are rarer and so is this repair.

**Tests.** `old_id_that_is_hashed_to_a_dead_node_stalls_its_client_within_the_bound` and `cut_link_behind_ecmp_stalls_no_client_during_a_drain`.
Neither case was run with real processes.

**Cost.** A copy of each hashed packet, and duplicates while a heartbeat is late. Not measured.
