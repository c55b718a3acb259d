# KB175: a path check passed if no relay answered

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** With one firewall rule between the source and the router's tunnel ports, and one between the router and the target's, 30 to 66 of 100 clients
timed out. The drain exited with 4, and counted no loss.

**Cause.** Probes entered a relay only by its tunnel ports, which `direct` mode does not otherwise need. A relay that did not return the source's own probe was left out,
and a check without relays passed.

**Fix.** After three unanswered attempts the probes also go to the relay's control port, which heartbeats reach. Its control thread sends them on to the target's tunnel ports.
So the blocked target gets no connection, and a site with only the first rule still drains.

**Rejected.** Failing a check without relays refuses every drain of a site with only the first rule.

**Second case.** A relay of an earlier release ignores such probes, and a router whose link to the source is wholly cut gets none.
With a second router and a third node, 23 of 60 simulated clients timed out after a drain to the blocked target, and 9 without a drain.

**Second fix.** The source also asks the target to send the probes through such a router, and through each that the source does not hear. A probe that the router passes to a third node shows that it works.
The target answers at once for a router that it does not hear either, so a dead router delays no drain.

**Tests.** In `client_paths`: `blocked_target_is_not_used_if_the_source_cannot_reach_the_routers_tunnel`, `..._the_tunnel_of_a_relaying_node`, `..._has_never_heard_the_router`,
and `paths_of_a_router_that_is_cut_off_from_the_source_are_tested`.

**Cost.** The control port takes one more kind of record, and the site has one more type, which earlier releases skip. Healthy sites send neither.
For an hour after a router's death, each check of a target of an earlier release takes 300 ms.
