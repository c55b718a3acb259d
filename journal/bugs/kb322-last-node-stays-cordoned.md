# KB322: a drain whose last peer crashed left the source cordoned

**Found by** a model testing the operator's tools.

**Symptom.** The only peer was killed in mid-drain. The drain retried for 30 s, exited with 4, and left the only live node `cordoned`. The site refused new clients,
and behind a balancer that follows `/ready`, all 118 to 141 connections on the healthy source timed out. So did those of a cordoned node whose only peer crashed.

**Cause.** Only an empty source looked for being the last node. A timeout cordoned it whatever its peers' states, and only a draining node stayed ready as the last route to its connections.

**Fix.** A source with connections is refused at its deadline if too few nodes serve. A drain that fails cordons its node only while a peer serves.

**Result.** With a balancer and with a router, the drain was refused, and every connection on the source survived.

**Second fix.** A cordoned node with connections is ready while no node serves, if each silent node is proven dead or had no connections. Without that condition it caused
[KB329](kb329-isolated-cordoned-node-is-ready.md). The systemd unit proves a process's crash at once.

**Still open.** After a power loss of nodes with connections, it cannot tell that from its own isolation until there is a proof. In both cases it hears no node and gets no client
packet, because the balancer has removed it. It must be ready in the first, and loses the other nodes' clients if it is in the second. Only a witness outside the site can tell, which is what `site.fence_command` asks.

**Tests.** `last_node::drain_is_refused_if_the_last_other_node_fails_while_connections_remain`, and those of that module that begin with `cordoned_node` or `known_issue`.

**Cost.** New clients are refused until the drain's timeout. A refusal after 5 s caused [KB342](kb342-isolated-source-is-refused.md).
