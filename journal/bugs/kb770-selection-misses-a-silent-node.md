# KB770: `drain --select` misses a silent node (fixed)

**Found by** a model that paused one of a rack's two nodes for 2.5 s.

**Symptom.** `drain --select rack=b --hold` drained the other node and exited with 0. A power-off of the rack would have lost the paused node's 50 connections.

**Cause.** Only a node that answers reports its labels.

**Fix.** The command fails without a change while any node is silent, and names the `--node` option that selects those that answered.

**Test.** `rack_with_a_silent_node_is_not_reported_as_safe_to_stop`.

**Cost.** A silent node of another rack also blocks `--select`, until it returns, is evicted or is proven dead.
