# KB174: behind ECMP, a target with a blocked service port was confirmed

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** `drain` confirmed 100 clients and exited with 0, and all timed out.

**Cause.** Every acknowledgment had come through the source.

**Fix.** Once the balancer has left the source, a sample of the clients must acknowledge their targets again. Otherwise the drain is refused.

**Test.** `client_paths::node_is_not_safe_to_stop_if_the_balancer_reaches_no_other`.

**Cost.** The check overlaps the default quiet period. An outage of a third of the clients at that moment refuses the drain. A target of `f22cd66` asks no client again.
