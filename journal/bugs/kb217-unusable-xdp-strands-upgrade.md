# KB217: an unusable `[xdp]` table left an upgrade on its interim node

**Found by** a model testing the operator's tools.

**Symptom.** With a misspelt interface, the old process left and the new node could not start. The node then had no health checks and could
not be drained.

**Cause.** The interim node runs without XDP, so nothing tried the table before the old process left.

**Fix.** The takeover first opens the last worker's queue. A queue that is busy passes, because the old process may have it.

**Test.** `old_process_stays_if_the_new_node_could_not_use_xdp`.

**Cost.** None.
