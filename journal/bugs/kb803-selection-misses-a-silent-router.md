# KB803: `drain --select` misses a silent router (fixed)

**Found by** pausing a zone's router for 2.5 s before its evacuation.

**Symptom.** The command exited with 0. The router then served again, without a hold and with its vote, in a zone that was reported as safe to power off.

**Fix.** As for a node in [KB770](kb770-selection-misses-a-silent-node.md), the command fails without a change. A router's zone is known, so one of another zone does not block `--select zone=`.

**Test.** `rack_with_a_silent_router_is_not_reported_as_safe_to_stop`.
