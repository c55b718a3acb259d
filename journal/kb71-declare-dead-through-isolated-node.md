# KB71: `declare-dead` killed a healthy node

**Found by** a model testing routing and crashes, and one testing the operator's commands.

**Symptom.** With the first node of `admin.toml` cut off, `declare-dead` accepted a node that served clients. After the repair that node
exited, and its clients were reset.

**Cause.** The command took the first node's list of members, and that node consulted only its own peers.

**Fix.** The command collects the view of every node in the file or in any view, the subject included. It sends the declaration only to a
node that hears every process of that ID which any view has. A node that hears nobody although it knows a serving router refuses. In a site
without a router, a node that the operator alone reaches still takes the operator's word, because it cannot tell its isolation from the
death of all others.

**Tests.** `crashes::isolated_node_cannot_declare_a_live_one_dead` and `cut_links::isolated_node_declares_no_death`.

**Cost.** The command waits for the connect timeout of 5 s if a listed machine is off or paused. It refuses a node that is cut off but whose
admin API answers, and any node while all routers and all other nodes are silent.
