# KB208: members with short downlink outages bounced their room between healthy nodes

**Found by** a model that checked clients' histories.

**Symptom.** In a site of 9 nodes, 60 of a room's 361 members received nothing for 4 s about every 20 s. A drain recalled the room 5 or 6 times and took
11 to 13 s. The room then moved 5 more times in 20 s.

**Causes and fixes.**

| cause | fix |
|---|---|
| Each retry drew a new target, which tested every member again, and found others in an outage | A group that came back for an overdue member tries the same target first, until a member has failed there twice |
| A target moved a group on after 2 s without an acknowledgment of one member | A member gets a quarter of its idle timeout, between 2 s and 7.5 s |
| The target sampled one member of each group. It so took a working address family for unreached, and moved on after 0.75 s | It samples the members |

**Tests.** `room_recalls::members_with_downlink_outages_keep_their_room_on_one_target` in the simulator.
`member_that_only_the_target_cannot_reach_moves_its_room_on_after_the_source_has_crashed` checks that such a member still survives.

**Cost.** A member that one target really cannot reach tries it twice before any other. If its source has crashed, it stalls for up to 7.5 s instead of 2 s.
Outages that are longer than that wait, or that affect the only client of an address family on a worker, still move a group.
