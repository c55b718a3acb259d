# KB187: a paused upgrade from `f22cd66` restarts a drained and stopped node (open)

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** The new process was paused before the handover. The operator drained and stopped the old one, and the new one then woke. The node served again and took
45 to 57 of 100 new clients, on a machine that was reported safe to stop. `upgrade` exited with 6 and reported lost connections, although none was lost.

**Cause.** `f22cd66` has no reservations, so it accepts `drain` while the interim node is silent. The takeover treats an absent old process as dead, and starts the new node.

**Not fixed.** Failing whenever that process is absent would also leave a crashed node down. The takeover must learn from the other members whether it was drained.

**Tests.** `upgrade::previous_release::known_issue_paused_upgrade_restarts_a_drained_and_stopped_node`, expected to fail.
