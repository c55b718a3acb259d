# KB97: a router's `systemctl reload` reported success although the old process served

**Found by** a model testing deployment.

**Symptom.** With a changed `site.address`, the reload exited with 0.

**Cause.** Any failure to find the router was taken for a release that cannot hand over.

**Fix.** That fallback applies only if the unit's main process has no upgrade socket for any address.

**Tests.** `upgrade::units::reload_of_a_router_fails_if_its_site_address_has_changed`.

**Cost.** None.
