# KB10: packets that reached an earlier owner were dropped

**Found by** the design, as documented limits.

**Symptom.** Clients retransmitted the stream data of these packets. Their DATAGRAM frames were lost: 7 and 85 in two of three runs in which a
router was paused for 8.5 s during a drain.

**Cause and fix.**

| Drop | Now |
|---|---|
| A failed lookup kept only its newest packet, and a lookup held 256 for 2 s | All are held for twice the idle timeout, in 32 MiB. A late answer, a registration or a returning node delivers them |
| A forwarded packet was given up after 1 s or 8 retransmissions | It is kept as long, in another 32 MiB. If its destination leaves the site, it is looked up |
| The hop behind ECMP was never acknowledged | It is while any node is draining or drained |
| A router that woke after 5 s sent to a stopped node | For 2 s after a pause it keeps copies, and sends those of a node that misses a heartbeat to another |
| In a large site the rate limit of broadcasts outlasts a lookup, and a new directory worker waited up to 10 s for a registration | Owners register again 150 ms after the serving nodes change |
| A drained node stopped with the packets that it held for a silent owner: 183 frames of 24 simulated clients | It gives them to a serving node, 64 at a time, for up to 3 s |
| The owner could not decrypt a held packet that over 128 later ones had overtaken | After a hold of 1 s, it also expands the packet number relative to its four longest gaps |

**Still open.** The owner keeps a client's previous key for three probe timeouts, so it discards held packets that a key update has overtaken
(`known_issue_owner_discards_held_packets_that_a_key_update_has_overtaken`). That test loses 183 frames with a key update, and none without. quinn makes one update in its first 1,000 packets. Kernel forwarding keeps no copies.

**Rejected.** A drained node that waited for the owner would let a crashed node's clients block drains.

**Tests.** The simulator's `lagging_packets`, `lookup::failed_lookup_keeps_all_its_packets` and the three after it, and
`restart_of_a_directory_node_brings_the_next_registration_forward`. Three lookup tests and one of `unacknowledged` asserted the drops, and now
assert delivery or the new bounds. `drained_node_passes_on_the_packets_that_it_holds_for_a_silent_owner` replaces an expected failure that demanded the wait.

**Cost.** Up to 64 MiB for a node's worker instead of 20, and 16 MiB for a router's. Behind ECMP, each passed-on packet is copied and acknowledged
while a node is draining or drained; that is not measured. A drain whose forwarded packets get no acknowledgment takes up to 4 s longer.
`dropped_packets_total{reason="lookup"}` counts a crashed node's packets only when they expire. Passing packets on takes a round trip for each 64, and a packet that was held
for 1 s can take four more decryptions. Neither is measured.
