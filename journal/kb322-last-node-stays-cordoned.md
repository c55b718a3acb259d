# KB322: a drain whose last peer crashed left the source cordoned

**Found by** a model testing the operator's tools.

**Symptom.** The only peer was killed in mid-drain. The drain retried for 30 s, exited with 4, and left the only live node `cordoned`. The site refused new clients,
and behind a balancer that follows `/ready`, all 118 to 141 connections on the healthy source timed out. So did those of a cordoned node whose only peer crashed.

**Cause.** Only an empty source looked for being the last node. A timeout cordoned it whatever its peers' states, and only a draining node stayed ready as the last route to its connections.

**Fix.** A source with connections is refused once no other node has been left for 5 s. A drain that fails cordons its node only while a peer serves.
A cordoned node with connections and no serving peer is ready.

**Result.** With a balancer and with a router, the drain was refused after 5.7 s, and every connection on the source survived. So did those of the cordoned node, which still refuses new clients.

**Tests.** `last_node::drain_is_refused_if_the_last_other_node_fails_while_connections_remain` and `cordoned_node_is_ready_only_as_the_last_route_to_its_connections`.

**Cost.** A drain whose only peer returns after more than 5 s must be started again. New clients are refused during those 5 s.
