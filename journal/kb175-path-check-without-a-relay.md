# KB175 (open): a path check passes if no relay answers

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** With one firewall rule between the source and the router's tunnel ports, and one between the router and the target's, 30 to 66 of 100 clients
timed out. The drain exited with 4, and counted no loss.

**Cause.** A relay that does not return the source's own probe is left out, and a check without relays passes.

**Not fixed.** Failing that check would refuse every drain of a healthy site with only the first rule. No fix was tried.

**Test.** `client_paths::known_issue_blocked_target_is_used_if_the_source_cannot_reach_the_routers_tunnel`.
