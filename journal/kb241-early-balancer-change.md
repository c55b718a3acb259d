# KB241: the balancer check misses clients that are cut off before they confirm

**Found by** a model recording clients' requests. **Open.** No fix has been tried.

**Symptom.** Behind ECMP, one of two peers had a blocked service port, and the balancer left the source 0.3 s after `/ready` had failed. `drain` exited
with 0, and 53 of 100 clients timed out. With a balancer that left 1.5 s later, the drain was refused and lost none.

**Cause.** The check samples only confirmed clients. Those that the balancer has already cut off are `unconfirmed`, so the sample consists of survivors.

**To try.** Count the unconfirmed clients that were active at their freeze as silent. That must not refuse a drain during the clients' own outage.

**Test.** `known_issue_clients_that_the_balancer_cuts_off_before_they_confirm_pass_its_check`.
