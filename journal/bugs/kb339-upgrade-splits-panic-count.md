# KB339 (partly fixed): an upgrade reported no loss although panics had closed a sixth of the clients

**Found by** a model reviewing the fixes of KB295 and KB296.

**Symptom.** Every 12th `activate` of the new build panicked. 94 of 600 clients were closed, 49 on the interim node and 45 on the new one, and the status had no loss.

**Cause.** The threshold of 1 in 8 applied to each node alone, although every connection passes both.

**Fix.** The report also applies it to the sum.

**Test.** `embedded::upgrade_panics::panics_on_the_interim_node_and_the_new_node_count_together`.

**Still open.** Fewer panics are not reported: `known_issue_upgrade_reports_no_panics_below_an_eighth_of_the_connections`. Reporting each would let
one client that can cause a panic stop every rollout, so that was not tried.

**Cost.** Two more requests to each worker at the end of an upgrade with panics. Not measured.
