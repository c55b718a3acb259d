# KB300: `rebalance` left out a node whose upgrade had just ended

**Found by** a model reviewing the fix of KB267, which caused it.

**Symptom.** `upgrade && rebalance` reported a balanced site with 300 and 0 connections.

**Cause.** The stopped interim node stays in the member list as drained for about 0.7 s.

**Fix.** A drained member no longer counts as the other node of an upgrade.

**Test.** `upgrade::failures::rebalance_includes_a_node_whose_upgrade_has_just_ended`.

**Cost.** None.
