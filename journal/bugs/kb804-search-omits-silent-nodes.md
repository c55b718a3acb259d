# KB804: a search does not say that a node is silent (fixed)

**Found by** `connection find` for a client of a paused node.

**Symptom.** It found no connection, and `unanswered_nodes` was empty, because only live nodes were asked.

**Fix.** The `connection` commands name the silent nodes, and `unanswered_nodes` has them.

**Test.** `search_names_a_silent_node`.
