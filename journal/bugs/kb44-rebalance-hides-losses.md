# KB44: `rebalance` exited with 0 after it lost what it moved

**Found by** a model testing the operator's tools.

**Symptom.** The target was killed during a transfer. All 10 moved connections timed out, and the command printed "moved 10 connections".

**Cause.** It checked `lost`, but not `unrecovered` or `failed_targets`.

**Fix.** It uses `DrainProgress::has_losses`, as `drain` and `rollout` do, and also stops at a failed target. The exit status is 1, and the
message has the counts.

**Test.** `drain_controls::rebalance_fails_if_the_target_dies_before_the_clients_confirm_it`.

**Cost.** None.
