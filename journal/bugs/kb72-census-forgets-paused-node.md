# KB72: a census forgot a paused node

**Found by** a model testing routing and crashes.

**Symptom.** Node 2 paused, the router restarted, and node 1 crashed and restarted. All 16 live connections that had moved from node 1 to
node 2 got valid resets.

**Cause.** A member list has only the peers that are heard, so the new router never learnt of node 2. Only a draining node passed on the
silent ones.

**Fix.** Every heartbeat has a digest of the sender's roster. A member with silent or suspect processes sends them to each monitored peer
whose digest differs, until it agrees, and to each joining member with the member list. That left the 0.4 s in which a paused node becomes
suspect. So a member list now marks the nodes that may hold a connection, and a member reports them to a census even before it has heard them.

That left the round trip between a node's first heartbeat to a new member and its member list. So a member now puts an older node on its roster only with a
list from that node, or from a member that has it on its own roster. Until then it cannot start a census of that node, but reports it to others.

**Still open.** Every survivor was paused or cut off from the paused node's start until the crash of its last peer. The survivors then have the inputs of an
ordinary crash, after which clients must be reset.

**Tests.** `restarts::paused_node_blocks_the_verdict_after_every_other_member_has_crashed_in_turn`,
`paused_node_blocks_the_verdict_if_every_other_member_crashes_before_it_is_suspect` and `census_spares_a_paused_node_whose_last_peer_crashes_before_it_sends_its_member_list`.
In `census_model`, knowledge of a node spreads by the steps `Tell`, `List`, `HearSubject` and `ListBySubject`, and the mutation `RecordUnlistedPeer` restores the last fault.
`known_issue_census_misses_a_paused_node_that_no_survivor_could_hear_of` shows what remains.

**Cost.** 10 bytes in a node's heartbeat, and up to 9 for each node of a member list. A silent node that is not drained now blocks censuses through any number of restarts, until it is
declared dead. Members of f22cd66 accept the message, but do not send it. The clients of a node that crashes in that round trip get no reset, unless another member knows it.

**Since [the registry](../registry.md).** Fixed. A query waits for every registered process, and a member stores the processes that it has heard beyond those
(`query_waits_for_a_paused_node_that_no_survivor_could_hear_of`).
