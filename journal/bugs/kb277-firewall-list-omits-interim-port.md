# KB277: the guide's firewall list omitted TCP port 7512

**Found by** a model testing deployment, as a lead.

**Symptom.** The list had only UDP ports for an upgrade in place. The interim node also listens on TCP port 7512, for the commands and for other nodes' links.
The effect of a closed port was not measured.

**Cause.** An omission in docs/operations.md.

**Fix.** The list has that port, and the interim UDP range.

**Test.** `guide_lists_the_ports_of_its_nodes_and_of_their_interim_nodes` runs the guide's `init`, and compares the list with that configuration.

**Cost.** None.
