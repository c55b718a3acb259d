# KB806: a search misses connections that are moving

**Found by** 150 searches for an address with 150 connections, while three nodes drained in turn. 9 listed 77 to 147, without a warning.

**Cause.** No node runs a connection during its handoff, and the nodes answer at different times. The search is repeated only if it has found nothing.
All 40 `connection close` commands in those drains succeeded.

**Fix.** A source has an entry for a connection until the target runs it, and that entry now keeps the client's address. The command first starts the search on every node. From then on a worker
also keeps the matching entries that it removes. So a connection that exists throughout is in some answer. It has no statistics during its handoff, for which the command asks once more.

**Rejected.** Repeating the search until it finds nothing new, which only makes an omission rarer.

**Result.** On `75190649`, all 200 searches listed all 150 connections, during 123 drains of three nodes in turn.

**Test.** `search_finds_a_connection_at_every_step_of_its_handoff`.
