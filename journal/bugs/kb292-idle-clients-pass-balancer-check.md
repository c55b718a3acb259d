# KB292: idle clients that the balancer had cut off passed its check

**Found by** a model reviewing an attempt on [KB279](kb279-vanished-idle-clients-refuse-drain.md), which caused it.

**Symptom.** With one peer's service port blocked, `drain` exited with 0 in 3 of 7 runs, and 39 to 62 of 100 idle clients timed out.

**Cause.** Only clients that were heard in the last second counted. Those move first, and had confirmed before the balancer left.

**Fix.** The attempt is undone.

**Test.** `balancer_check::idle_clients_that_the_balancer_cuts_off_before_they_confirm_fail_its_check`.

**Cost.** KB279 is open.
