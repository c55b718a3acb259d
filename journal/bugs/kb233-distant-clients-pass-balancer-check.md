# KB233: behind ECMP, cut-off clients with a round trip of 300 ms or more passed the balancer check

**Found by** a model reviewing the fix of [KB215](kb215-distant-clients-refuse-drain.md), which caused it.

**Symptom.** One of two targets had its service port blocked. `drain` exited with 0, and 45 to 56 of 100 clients timed out.

**Cause.** Once any client had answered, one that had not yet missed two probe timeouts had no result after 800 ms.

**Fix.** The check waits for each client's two probe timeouts, or for 3 s.

**Test.** `client_paths::distant_clients_that_the_balancer_cuts_off_fail_its_check`.

**Cost.** One distant client in an outage can prolong a drain behind a balancer by about 2 s.
