# KB17 (open): an old ID that routers hash to a failed third node stalls its client

**Found by** the design, as a documented limit.

**Symptom.** A client that still uses a stopped node's ID stalls for up to 700 ms plus the routing lag, although its owner is healthy.
Behind ECMP, a cut peer link stalls clients for up to 1.3 s.

**Cause.** Routers hash a stopped node's IDs to a serving node, which forwards them to the owner. They send to that node until missing
heartbeats reveal its failure. Nodes learn of a cut link in the same way.

**Not fixed.** No fix was tried.

**Test.** `known_issue_old_id_that_is_hashed_to_a_dead_node_stalls_its_client`: 1,225 ms in virtual time, with a routing lag of 500 ms.
The cut link has no test that is expected to fail.
