# KB335: if a router was the relay, joins failed although a node had a link to both ends

**Found by** a model reviewing the fix of KB262.

**Symptom.** One of 7 nodes restarted while only the router and, 2 s later, one node reached it. 15 to 24 of 60 joins to its rooms failed after 5 s.

**Cause.** The router stayed the relay, so each detour went to a random node, and a join makes at most six.

**Fix.** A member also remembers a node that confirms the other end, and the detour goes there. The choice of the relay is unchanged.

**Test.** `cut_links::node_that_reaches_both_ends_is_known_while_a_router_is_the_relay` shows the choice of the node. The simulator's
`rooms::joins_find_the_only_node_with_a_link_while_a_router_is_the_relay` runs such joins, but also passes without the fix. Only real processes showed the failed joins.

**Cost.** No message has changed. Speed is not measured.
