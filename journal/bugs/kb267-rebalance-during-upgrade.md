# KB267: `rebalance` planned transfers for the interim node of an upgrade

**Found by** a model testing the operator's tools.

**Symptom.** During an upgrade in place, `rebalance` planned transfers to and from the interim node, and exited with 1.

**Cause.** It took every serving node, but neither node of an upgrade accepts a drain.

**Fix.** It leaves out both nodes of an upgrade, and a process that is still taking over.

**Test.** `upgrade::failures::rebalance_plans_no_transfer_for_an_interim_node`.

**Cost.** None is known.
