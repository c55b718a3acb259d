# KB279: idle clients that had vanished refused a healthy drain behind ECMP

**Found by** a model reviewing the fix of [KB241](kb241-early-balancer-change.md), which caused it.

**Symptom.** A fifth of the clients were idle and had vanished, and the balancer had not yet added a restarted node. `drain` moved everything, and exited with 3. So it did behind a balancer with one next hop.

**Cause.** The check excluded only clients with unanswered probes, and nothing is outstanding for an idle one.

**Fix.** An unconfirmed client counts only if it sent a packet in the last second before the drain. The share is taken among such clients, so idle ones do not hide it.

**Test.** `balancer_check::idle_clients_that_vanished_earlier_refuse_no_drain_beside_an_unused_node`.

**Cost.** KB241 stays open for idle clients.
