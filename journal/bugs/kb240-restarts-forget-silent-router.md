# KB240: `keys activate` misses a router that was paused throughout a rolling restart

**Found by** a model reviewing the fix of [KB223](kb223-keys-activate-skips-paused-router.md).

**Symptom.** The command exits with 0, and the router wakes without the active key. It is then not ready.

**Cause.** A node remembered only the silent routers that its own process had heard. Members passed on silent nodes, but not routers.

**Fix.** A node sends its silent routers, with their last keys and the rest of their hour, to its neighbours: each second, and at every tick to one that has
just started. Sending them only with a member list would miss a router that pauses as the restarts begin. A node's own knowledge of an address overrides such a report.

**Tests.** `restarts::silent_router_is_remembered_after_a_rolling_restart` and the two after it.

**Cost.** A new field in census messages, which earlier releases ignore. A rolling restart no longer shortens the hour for which a crashed router blocks `activate`
and `retire`. A restart of all nodes at once still forgets the router.
