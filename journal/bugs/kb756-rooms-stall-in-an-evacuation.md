# KB756: a room's messages can be 450 ms late in a zone's evacuation

**Symptom.** Of 239 simulated evacuations over 30 ms, 5 had a stall over 300 ms, of up to 451 ms. All had rooms whose members change them each second, `relay` mode, two workers
and no routing lag. Nothing was lost.

**Cause, not confirmed.** In the one run that was read, the router hashed a member's packets to a node of the other zone, which had to look their owner up.
The stalls cluster at about 120, 225 and 430 ms, which suggests one or two of a lookup's timeouts. Those follow the site's round trip.

**Open.** No test shows this. The runs were `add_evacuation` of the simulator's `zones.rs` with `create_rooms_workload`, and seeds 25, 85, 145, 205 and 235.
