# KB206: behind ECMP, clients that closed made a healthy drain exit with 3

**Found by** a model testing the operator's tools.

**Symptom.** With sessions of 1 s and round trips of 100 to 200 ms, 5 of 12 drains moved every connection and were then refused.

**Cause.** The check of [KB174](kb174-balancer-reaches-no-target.md) counted a closed connection as silent, because it stays on its target for three probe timeouts.

**Fix.** During that check, the target reports a closed connection as absent. It counts neither way, since its close may have come through the source.

**Test.** `client_paths::clients_that_close_do_not_fail_the_check_of_the_balancer`.

**Cost.** QUERY has one more instruction, which earlier builds take for `Keep`.
