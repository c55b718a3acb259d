# KB240: `keys activate` misses a router that was paused throughout a rolling restart

**Found by** a model reviewing the fix of [KB223](kb223-keys-activate-skips-paused-router.md). **Open.** No fix has been tried.

**Symptom.** The command exits with 0, and the router wakes without the active key. It is then not ready.

**Cause.** A node remembers only the silent routers that its own process has heard. Members pass on silent nodes, but not routers.

**Test.** `known_issue_rolling_restart_forgets_a_silent_router`.
