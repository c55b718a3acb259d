# KB71: `declare-dead` killed a healthy node

**Found by** a model testing routing and crashes, and one testing the operator's commands.

**Symptom.** With the first node of `admin.toml` cut off, `declare-dead` accepted a node that served clients. After the repair that node
exited, and its clients were reset.

**Cause.** The command took the first node's list of members, and that node consulted only its own peers.

**Fix.** The command collects the view of every node in the file or in any view, the subject included. It sends the declaration only to a
node that hears every process of that ID which any view has. A node that hears nobody although it knows a serving router refuses. A node that hears no
router refuses too while the other silent nodes outnumber the other members that it hears, until the operator has declared those as well.

**Still open.** Exactly half of a site without routers, such as one of two nodes, takes the operator's word if the operator reaches only that half.
It has the same view after a real death, so no rule can refuse one and accept the other. Nor can the declared process keep its connections when it returns:
the census has let the other half reset them and create their groups again.

**Tests.** `crashes::isolated_node_cannot_declare_a_live_one_dead`, `cut_links::isolated_node_declares_no_death` and
`smaller_side_of_a_partition_declares_no_death_in_a_site_without_routers`. `known_issue_half_of_a_site_without_routers_takes_the_operators_word` shows what remains.

**Cost.** The command waits for the connect timeout of 5 s if a listed machine is off or paused. It refuses a node that is cut off but whose
admin API answers, and any node while a site's routers and all its other nodes are silent.

**Since [the registry](../registry.md).** Fixed. Nodes that hear no router and at most half of the nodes refuse, unless the operator adds `--force`
(`half_of_a_site_without_routers_accepts_only_a_forced_declaration`). Eviction and the fence command make most declarations unnecessary.
