# KB695: an overload lasted 5 s longer than its cause

**Found by** `bench --parts overload`, whose players' delay kept rising after the surge had ended, and by a model of it.

**Symptom.** Heavy clients' datagrams reached the application up to 5 s late, and players waited up to 300 ms meanwhile.

**Cause.** There were three.

- Shedding began only if the number of queued packets grew. Clients whose congestion windows are full send nothing, so that number fell while the packets aged.
- A dropped packet slows its client down. The client then queues its datagrams, and sends them after the surge, 26 in each packet.
- The oldest turn was charged at most 250 µs, although one such packet takes 1 ms. Heavy connections so got several times their eighth of the time.

**Fix.** A heavy connection's packet that has waited 1 s starts shedding too. Late packets are acknowledged and lose only their DATAGRAM frames, as far as that is
cheap. A turn is charged at least one packet. [scheduling.md](../scheduling.md) has each change's effect.

**Test.** `overload::players_keep_their_share_during_a_surge_and_its_backlog_ends_with_it` of the worker.
