# KB279 (open): idle clients that have vanished can refuse a healthy drain behind ECMP

**Found by** a model reviewing the fix of [KB241](kb241-early-balancer-change.md), which caused it.

**Symptom.** A fifth of the clients were idle and had vanished, and the balancer had not yet added a restarted node. `drain` moved everything, lost nothing, and exited with 3. So it did behind a balancer with one next hop.

**Cause.** Nothing is outstanding for an idle client, so the source does not know that it has vanished. Beside a node that gets nothing from the balancer, it looks like one that is cut off.

**Failed attempts.** Counting only the clients that were heard in the last 1 s, or the last 200 ms, caused [KB292](kb292-idle-clients-pass-balancer-check.md), and was undone. KB241's fix stays, because a loss is worse than a refusal.

**A third attempt, which was not kept.** While a serving peer's service address was idle, the source sent each idle client a PING before it failed `/ready`, and waited for at most 3 s.
Clients that fell silent in that time were left out of the check, unless any other client fell silent later. This bug's test and KB292's passed, but KB241's
`drain_is_refused_if_the_balancer_leaves_early_for_a_blocked_node` failed with six nodes. In the simulator, with 60 idle clients and one node blocked for 3 s before the drain, these drains were not refused:

| Nodes | Without the attempt | With it | Unconfirmed clients in those drains |
|---|---|---|---|
| 3 | 0 of 20 | 0 of 20 | |
| 4 | 0 of 20 | 16 of 20 | 23 |
| 6 | 18 of 20 | 20 of 20 | 8, which is at the check's limit of 1 in 8 |

Clients that a blocked node has already cut off miss the PING as vanished ones do. That is the likely cause, and it was not traced. The attempt was not run with real processes.

**Test.** `balancer_check::known_issue_idle_clients_that_vanished_earlier_refuse_a_drain_beside_an_unused_node`.
