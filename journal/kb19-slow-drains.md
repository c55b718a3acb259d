# KB19: drains exceed 10 s (partly fixed)

**Found by** models running rollouts and fault trials.

| Case | Result |
|---|---|
| A slow preferred target, 13.7 s | [Fixed earlier](fleet-rollout.md#the-drain-of-137-s) |
| 3,000 silent clients with a round trip of 300 ms, 11.1 s | Not reproduced: 1.1 to 1.2 s in the simulator |
| Rooms into a nearly full site, 16.6 s | Not reproduced, but the simulated sites had room |
| A starved source | With half of the CPU time that it needs, it moved nothing in 12 s, and [now takes 4 to 5 s](kb7-sigterm-on-starved-nodes.md) |

**Still open.** With a third or less, it takes over 10 s: `known_issue_drain_of_a_starved_source_exceeds_10_seconds`.
