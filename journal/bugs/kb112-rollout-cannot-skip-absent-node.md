# KB112: `rollout --skip` refused an absent node

**Found by** a model testing the operator's tools.

**Symptom.** The rollout's own error advised `--skip`, which then failed with nothing patched.

**Cause.** Only live and recorded nodes had known IDs.

**Fix.** The administrator's file has addresses and no IDs, so `--skip` accepts as many unknown IDs as there are absent addresses, and
prints which it assumes. With fewer, the rollout still exits with 1 at its end.

**Test.** `rollout::node_that_is_down_can_be_skipped`.

**Cost.** None.
