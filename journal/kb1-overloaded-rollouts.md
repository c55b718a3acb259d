# KB1, KB15 and KB26: not reproduced (open)

**Found by** models running [rollouts of 400 machines and a soak](fleet-rollout.md), and gateway drains at the reference rate.

| Bug | Simulated attempt | Result |
|---|---|---|
| KB1: rollouts of overloaded nodes lost connections | Four nodes at about 45%, 70% and 95%, one with 60% of a core | Nothing was lost. At the higher loads the drains were refused, and clients stalled about as long without them |
| KB15: gateway drains stalled 303 to 435 ms | A gateway node at 65% drains to an idle one | The largest stall was 67 ms. The simulator does not model threads that compete with the connector |
| KB26: one new connection timed out | None | |

**Test.** `rollout_of_a_site_with_a_starved_node_loses_no_connection`. No test shows any of the three.
