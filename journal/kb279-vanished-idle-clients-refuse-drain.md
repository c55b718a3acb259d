# KB279 (open): idle clients that have vanished can refuse a healthy drain behind ECMP

**Found by** a model reviewing the fix of [KB241](kb241-early-balancer-change.md), which caused it.

**Symptom.** A fifth of the clients were idle and had vanished, and the balancer had not yet added a restarted node. `drain` moved everything, lost nothing, and exited with 3. So it did behind a balancer with one next hop.

**Cause.** Nothing is outstanding for an idle client, so the source does not know that it has vanished. Beside a node that gets nothing from the balancer, it looks like one that is cut off.

**Failed attempts.** Counting only the clients that were heard in the last 1 s, or the last 200 ms, caused [KB292](kb292-idle-clients-pass-balancer-check.md), and was undone. KB241's fix stays, because a loss is worse than a refusal.

**To try.** The source asks every idle client before it fails `/ready`, which would delay each drain by a round trip.
It need only do so while a serving peer's service address is idle, at a limited rate, and for at most 3 s. Clients that then miss two probe timeouts are already left out of the check.
That has not been built or tested. The risk is that clients which a blocked node had cut off before the drain are left out too, which shrinks the share that KB292's test needs.

**Test.** `balancer_check::known_issue_idle_clients_that_vanished_earlier_refuse_a_drain_beside_an_unused_node`.
