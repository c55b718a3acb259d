# KB755: a router was ready before it knew the site

**Symptom.** When an evacuated zone returned, clients of the other zone's nodes stalled over 300 ms in 115 of 240 simulated runs, and up to 542 ms. None was lost.

**Cause.** `/ready` passed as soon as the router heard one node, which was in its own zone. It hashed the connection IDs of the distant nodes to that one.

**Fix.** A starting router is ready once it has the registry's changes, every registered node is in its table, and those have applied it, or after 2 s. One that takes over in place does not wait.

**Test.** `zones::returning_router_is_not_ready_until_it_has_heard_the_distant_nodes`.
