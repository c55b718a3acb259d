# KB79: a cut link to one router kept a node from being safe to stop

**Found by** a model testing routing.

**Symptom.** With the link to one of two routers cut, in one direction or both, `drain` timed out after 30 s with nothing left.

**Cause.** The 5 s for a silent router were counted in overdue ticks, which each member list lowered again. A router that was heard but did not hear
the node was awaited for ever.

**Fix.** The wait counts the ticks since the router's last heartbeat, or for which it has not heard the node.

**Tests.** `client_paths::cut_link_to_one_of_two_routers_does_not_delay_a_drain`.

**Cost.** None.
