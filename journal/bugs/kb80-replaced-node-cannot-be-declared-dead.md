# KB80: a crashed node that returned at another address could not be declared dead

**Found by** a model testing routing and crashes, and one testing groups.

**Symptom.** `declare-dead` said that the node answered heartbeats. The old process blocked every later census, and half of all joins.

**Cause.** The check was by server ID, not by process.

**Fix.** While a process with the ID is live, the declaration covers the silent ones at other addresses, with their interim nodes. A new
address alone stays no proof, because the old process may be paused.

**Tests.** `restarts::process_that_was_replaced_from_another_address_can_be_declared_dead`.

**Cost.** None.
