# KB263: `rollout` went on although each patched node was unfit as a target

**Found by** a model testing the operator's tools.

**Symptom.** A patch changed the ALPN protocol. Each drain avoided the patched nodes, so 3 of 4 were patched before one was refused, and 18
to 25 of 40 new clients failed.

**Cause.** A target that fails its checks is only left out of a drain, and is no failed target.

**Fix.** An unpatched node plans a drain to each node before and after its patch. If it accepted the node before, and rejects it
for 10 s afterwards, the rollout stops. Checking only afterwards would stop rollouts of sites whose nodes differ on purpose.

**Test.** `rollout::target_checks::rollout_stops_if_a_patched_node_is_no_longer_a_target`.

**Cost.** Two dry runs for each node, not measured.
