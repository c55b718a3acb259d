# KB756: a room's messages can be 450 ms late in a zone's evacuation

**Symptom.** Of 239 simulated evacuations over 30 ms, 5 had a stall over 300 ms, of up to 451 ms. All had rooms whose members change them each second, `relay` mode, two workers
and no routing lag. Nothing was lost.

**Cause, not confirmed.** In the one run that was read, the router hashed a member's packets to a node of the other zone, which had to look their owner up.
The stalls cluster at about 120, 225 and 430 ms, which suggests one or two of a lookup's timeouts. Those follow the site's round trip.

In a second run, seed 5, the connections' own stall was 102 ms, and one of the three clients that got the late message was in a join that took 404 ms. It was sent just as the drain began. The connection
moved with the drain, waited for its client to confirm that node, and only then moved to its room. Each step crosses the zones at least once.

**Open.** Without a routing lag, 14 of the 24 seeds 5, 15, ..., 235 exceed 300 ms, by up to 196 ms (`known_issue_room_messages_are_late_if_a_join_overlaps_an_evacuation`).
