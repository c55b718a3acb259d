# KB309: a withheld duplicate prolonged the stall after its original's pause

**Found by** a model reviewing the fixes of [KB142](kb142-stall-after-owner-pause.md) and [KB275](kb275-units-stop-restarting.md).

**Symptom.** A second node with the server ID of a paused node started during the pause. Clients stalled for 19 to 20 s after a pause of 7 s.

**Cause.** Routers and peers took the duplicate for the issuer of the paused node's IDs. It kept the clients' newest packets, which the owner needs,
and exited with them. A peer also did not repeat its failed lookups when the owner returned, because that server ID had not left its table.

**Fix.** Routers hash those IDs, and peers look them up, while the node with their server ID is withheld and has no connections. A worker repeats its
lookups when another process has a member's server ID. The longest delay is now the pause: 7.0 and 10.0 s.

**Limit.** A packet that an external balancer gives to the duplicate itself is still lost with it: `lookups::known_issue_packet_that_a_balancer_gives_to_a_duplicate_is_lost`.

**Tests.** `restarts::router_hashes_the_ids_of_a_paused_node_past_its_duplicate` and
`lookups::owner_that_replaces_its_duplicate_in_the_member_table_gets_the_newest_packet`.

**Cost.** One more lookup of each kept key when a node restarts. Not measured.

**Since [the registry](../registry.md).** The limit is gone: the duplicate forwards a balancer's packets to a serving node, which holds them
(`packet_that_a_balancer_gives_to_a_duplicate_reaches_the_owner`).
