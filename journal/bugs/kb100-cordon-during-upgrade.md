# KB100: a `cordon` during an upgrade kept it from ending

**Found by** a model testing the operator's tools.

**Symptom.** `cordon` reached the new node, which then took no handoffs.

**Cause.** Only `drain` was refused during an upgrade.

**Fix.** `cordon` and `undrain` are refused too, on the old node and the new one, with status 1.

**Tests.** `upgrade::failures::cordon_in_the_second_drain_does_not_block_the_upgrade`.

**Cost.** The operator repeats the command after the upgrade.
