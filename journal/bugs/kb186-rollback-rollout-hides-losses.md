# KB186: `rollout --in-place` exited with 0 after a rollback had lost connections

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** The running process died during a rollback to `f22cd66`, and 584 of 600 connections were lost. The rollout reported none, and exited with 0.

**Cause.** That release reports no `takeover_losses`, and the rollout suspected only an empty list of drains.

**Fix.** A complete takeover by that release has two successful drains. With fewer, the rollout reports an unknown loss and stops.

**Limit.** The report's `lost` count omits those connections. That release's own `upgrade` still exits with 0.

**Tests.** `upgrade::previous_release::rollout_stops_if_the_old_process_dies_in_a_rollback`.

**Cost.** The rollout also stops if the old process ended early without a loss.
