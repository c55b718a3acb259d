# KB402: a node that reached no seed served alone

**Symptom.** After its only seed had been retired, a new node was ready, took 18 clients beside two healthy nodes, and closed them at SIGTERM.

**Cause.** Any node formed a site of its own after 0.5 s without an answer.

**Fix.** Only a seed does, or a node that was the last of its site. That rule alone would keep a site whose seeds are gone from starting after a
power cut. So each node lists its members on disk, and its next process contacts those too.

**Rejected.** A seed that waits for a second member: the first node of a new site, and the only survivor of a power cut, would never serve.

**Tests.** The membership crate's `joins`, and `node_lifecycle::node_whose_seed_has_left_needs_its_list_of_members_to_serve`.
