# KB187: a paused upgrade from `f22cd66` restarted a drained and stopped node

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** The new process was paused before the handover. The operator drained and stopped the old one, and the new one then woke. The node served again and took
45 to 57 of 100 new clients, on a machine that was reported safe to stop. `upgrade` exited with 6 and reported lost connections, although none was lost.

**Cause.** `f22cd66` has no reservations, so it accepts `drain` while the interim node is silent. The takeover treated an absent old process as dead, and started the new node.

**Fix.** If such a process ends unasked, and the new one has been paused since its last status, the takeover empties the interim node and fails.
It starts the node only if the interim node has connections that no other node takes.

**Rejected.** Failing whenever that process is absent leaves every crashed node down. The other members do not remember the state in which a process ended.

**Test.** `upgrade::previous_release::paused_upgrade_does_not_restart_a_drained_and_stopped_node`.

**Cost.** If a process of `f22cd66` crashes while the new one is paused, the node stays down until its supervisor or the operator starts it.
