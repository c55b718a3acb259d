# KB342: a drain whose source was cut off for 6 s was refused

**Found by** `chaos --scenario node-isolated --seed 0`. The fix of [KB322](kb322-last-node-stays-cordoned.md) caused it.

**Symptom.** The drain was refused for leaving no serving node, instead of going on when the outage ended.

**Cause.** A source that heard no peer for 5 s took itself for the last node.

**Fix.** That early refusal is removed. The one at the deadline stays.

**Test.** That trial, and `last_node::drain_outlasts_a_short_absence_of_the_last_other_node`, whose absence is now 8 s. KB322's first test
now expects its refusal at the deadline.

**Cost.** If the only peer has crashed, new clients are refused for up to the drain's timeout.
