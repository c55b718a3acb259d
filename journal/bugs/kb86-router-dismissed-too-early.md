# KB86: a router's upgrade dismissed the old process before the new one could serve

**Found by** models testing deployment and the operator's tools.

**Symptom.** With a wrong service address every client was lost, with status 0. With a wrong `metrics_address` the interim router stayed for ever, without `/ready`.

**Cause.** The interim router has other ports and no `metrics_address`, so its start proved little, and nothing compared the service addresses.

**Fix.** Before it receives, the interim router compares its service addresses with those in the old router's heartbeat, and binds the ports of added workers. The
process binds `metrics_address` unless the old router has that port. A node makes the same checks of its ports. An old router that is still leaving serves again if the new process ends.

**Tests.** `upgrade::routers::old_router_stays_if_the_new_one_could_not_serve`, `old_router_serves_again_if_the_new_process_dies_while_it_leaves` and
`upgrade::failures::old_process_stays_if_the_new_node_could_not_bind_its_ports`.

**Cost.** Removing a service address needs a restart. A process of `f22cd66` does not report its `metrics_address`, so a port in use is then taken for its own.
