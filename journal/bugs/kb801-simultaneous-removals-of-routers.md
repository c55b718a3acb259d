# KB801: simultaneous removals stop every router (fixed)

**Found by** `remove --router` for both routers of a loaded site at once.

**Symptom.** Both commands exited with 0, both routers stopped, and no client got a reply.

**Cause.** Each command saw the other router serving. The check also ignored service addresses.

**Fix.** `remove` drains the router first, as it does a node. A router is safe to stop only while it hears another that serves its addresses, so at most one drain succeeds.

**Test.** `simultaneous_removals_leave_a_router`.
