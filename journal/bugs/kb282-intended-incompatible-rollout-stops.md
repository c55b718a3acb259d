# KB282: a deliberately incompatible rollout stopped at every node

**Found by** a model reviewing the fix of [KB263](kb263-rollout-passes-unfit-nodes.md), which caused it.

**Symptom.** `rollout --on-timeout close` with a new ALPN protocol needed one run for each node.

**Cause.** The check of patched nodes ignored that the operator had accepted closes.

**Fix.** That option omits the check.

**Test.** `rollout::target_checks::rollout_that_may_close_connections_accepts_an_incompatible_patch`.

**Cost.** None.
