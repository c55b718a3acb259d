# KB771: the hold of a stopped node can be neither seen nor ended

**Found by** a model that stopped one node of a held rack.

**Symptom.** `status --site` no longer listed its hold. `undrain --select` exited with 0 and left it, and `undrain --node` failed. The node came back drained. Nothing was lost.

**Cause.** Each node reports and ends only its own hold.

**Fix.** `status --site` lists the registry's holds, and `undrain --node` ends that of a stopped node through another. The registry has no labels, so `undrain --select` warns of such nodes.

**Test.** `hold_of_a_stopped_node_is_listed_and_can_be_ended`.
