# KB99: an upgrade never ended after a pause of over 15 s

**Found by** a model testing histories.

**Symptom.** The new node served, but the process logged "the node is drained" each second, and `drain` was refused.

**Cause.** The wait for the second drain timed out, the drain then succeeded, and each retry asked a drained node to hand over.

**Fix, test and cost.** Those of [KB96](kb96-timeout-aborts-successor.md).
