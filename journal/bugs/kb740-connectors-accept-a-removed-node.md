# KB740: connectors accept a removed node's certificate

**Found by** reasoning about [removal](../joining.md).

**Cause.** The list of removed IDs is in the registry, of which connectors have no copy. A removed node exits by itself, so this takes another program with its key.

**Fix.** Nodes pass the list on over their links, after each change and to each new process of a connector. A connector takes the union, because the removed node could send an empty one.
It refuses those certificates for links and for its admin API, and closes their open links within 125 ms.

**Limits.** The union is in memory, so a restarted connector accepts the key until the first node has linked. Any node that a connector still trusts can lock the others out until the connector
restarts. It could already take over every session.

**Test.** `connector_refuses_a_removed_node_also_after_its_restart_and_upgrade`.
