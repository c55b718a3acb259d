# KB19: drains exceed 10 s (partly fixed)

**Found by** models running rollouts and fault trials.

| Case | Result |
|---|---|
| A slow preferred target, 13.7 s | [Fixed earlier](../fleet-rollout.md#the-drain-of-137-s) |
| 3,000 silent clients with a round trip of 300 ms, 11.1 s | Not reproduced: 1.1 to 1.2 s in the simulator |
| Rooms into a nearly full site, 16.6 s | Not reproduced, but the simulated sites had room |
| A starved source | With half of the CPU time that it needs, it moved nothing in 12 s, and [now takes 4 to 5 s](kb7-sigterm-on-starved-nodes.md) |

With a third of that time, it timed out after 12 s, and now takes 3.7 to 4.1 s: `drain_of_a_source_with_a_third_of_the_needed_cpu_time_ends_within_10_seconds`. With a quarter it takes under 8 s.

**Still open.** With a sixth or less, every connection moves within 10 s, but forwarding the client packets that have queued up takes longer, and only dropping them would be faster:
`known_issue_drain_of_a_starved_source_exceeds_10_seconds`.
