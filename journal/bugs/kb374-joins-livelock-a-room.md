# KB374: 2,000 clients that joined one room livelocked its worker

**Symptom.** Stalls of 12 to 20 s in 5 of 7 runs, and up to 157 lost connections.

**Cause.** Each confirmation query for an unconfirmed joiner copied the list of members, and read each member's address family. A worker that is
behind confirms nobody, so the queries repeated.

**Fix.** A group caches its members' address families for 100 ms.

**Rejected.** Skipping the scan unless the source excludes a family keeps the livelock in a site with nodes of both kinds.

**What remains.** The rooms protocol sends each join to every member, so 2,048 joins in 0.5 s stall the room for about 1 s.

**Test.** `members_are_scanned_once_for_each_lifetime_and_not_for_each_query`.
