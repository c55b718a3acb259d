# KB76: a duplicate server ID joined during a pause, and stayed

**Found by** a model following up other testers' leads.

**Symptom.** A copy of node 1 started while node 1 was paused for 1.5 s. Both stayed ready, and 33 to 59 connections timed out.

**Cause.** The server ID was checked only while joining, and a silent holder counted as gone.

**Fix.** A joining node learns of silent processes. If an older one has its ID, it takes no connections until that process is declared dead.
Whenever two joined processes with one ID hear each other, the younger announces its own death and exits. A first fix waited only 5 s, and
after a pause of 8 s lost 71 of 500 new connections.

**Still open.** After 5 s the node serves if no other node does, because the site would otherwise refuse every client.

**Tests.** `unfit_nodes::duplicate_takes_no_traffic_during_a_pause_of_over_5_seconds` and its neighbours.
`known_issue_duplicate_takes_traffic_if_no_other_node_serves` shows what remains.

**Cost.** A node that returns from a crash at another address takes no connections until `declare-dead`. It reports itself ready after 5 s, so that
its supervisor keeps it, and passes packets on. Announcements have a new flag; earlier releases see such a node as cordoned.
