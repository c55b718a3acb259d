# KB771: the hold of a stopped node can be neither seen nor ended

**Found by** a model that stopped one node of a held rack.

**Symptom.** `status --site` no longer listed its hold. `undrain --select` exited with 0 and left it, and `undrain --node` failed. The node came back drained. Nothing was lost.

**Cause.** Each node reports and ends only its own hold.

**Workaround.** Run `undrain` once the node is back.
