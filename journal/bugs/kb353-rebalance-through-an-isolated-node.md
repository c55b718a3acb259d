# KB353: `rebalance` took an isolated node's view for the site

**Found by** a model testing the operator's tools.

**Symptom.** The file's first node was cut off, and the others had 90 and 0 connections. `rebalance` reported a balanced site.

**Cause.** It listed the members of the first node that answered.

**Fix.** If that list lacks a node of the file, it uses the view with the most nodes. Always doing so would prefer a view that still has a stopped node.

**Test.** `rebalance_does_not_use_the_view_of_an_isolated_node`.

**Cost.** Two connect timeouts while a listed machine is off.
