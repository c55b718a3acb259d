# KB740: connectors accept a removed node's certificate

**Found by** reasoning about [removal](../joining.md). **Open.**

**Cause.** The list of removed IDs is in the registry, of which connectors have no copy. A removed node exits by itself, so this takes another program with its key.

**What a fix needs.** Nodes pass the list on over their links, and a connector takes the union, because the removed node could send an empty one.
