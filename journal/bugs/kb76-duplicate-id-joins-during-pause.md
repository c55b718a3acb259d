# KB76: a duplicate server ID joined during a pause, and stayed

**Found by** a model following up the results of other tests.

**Symptom.** A copy of node 1 started while node 1 was paused for 1.5 s. Both stayed ready, and 33 to 59 connections timed out.

**Cause.** The server ID was checked only while joining, and a silent holder counted as gone.

**Fix.** A joining node learns of silent processes. If an older one has its ID, it takes no connections until that process is declared dead.
Whenever two joined processes with one ID hear each other, the younger announces its own death and exits. A first fix waited only 5 s, and
after a pause of 8 s lost 71 of 500 new connections.

A second one served after 5 s if no other node did. Now it waits then too.

**Still open.** A duplicate that hears no member which knows the paused node has the inputs of a new site's first node, and must serve. It also serves if
the last other node drains, whose connections would otherwise be closed at once, and after an operator has [upgraded it in place](kb225-upgrade-withholds-replacement.md).

**Tests.** `unfit_nodes::duplicate_takes_no_traffic_during_a_pause_of_over_5_seconds`, `duplicate_takes_no_traffic_if_no_other_node_serves` and their neighbours.
`known_issue_duplicate_takes_traffic_if_no_other_member_runs` shows what remains.

**Cost.** A node that returns from a crash at another address takes no connections until `declare-dead`, even if the site then serves no new client. While
another node serves, it reports itself ready after 5 s, and passes packets on. Announcements have a new flag; earlier releases see such a node as cordoned.

**Since [the registry](../registry.md).** The duplicate learns of the paused process from the registry, and its wait ends with the eviction. It still serves before that if it is upgraded in place,
or if the last other node drains, and a seed with an empty disk still starts alone.

**Since [joining](../joining.md).** A waiting duplicate refuses an upgrade in place (`node_that_waits_for_a_paused_one_with_its_id_is_not_upgraded_in_place`). `join` never gives two machines one ID.

**Why the rest is open.** The copy that hears nobody has the files and the inputs of a new site's first seed, which must serve without a further step. In the last other node's drain, refusing the copy as a
target closes those connections for certain, while accepting it loses them only if the paused node returns.
