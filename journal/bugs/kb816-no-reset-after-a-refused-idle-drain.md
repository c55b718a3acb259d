# KB816: idle clients get no reset if their source still runs

**Found by** `tests/audit/run-faults --mode direct --load compact --plan whole-node-moves --seed 8164` on `52579394`, with a crash of node 4 at 113 s that the plan no longer has.

**Symptom.** Node 3 moved 27,154 of 49,040 connections to node 4, most of them [without a packet](../idle-handoffs.md). Node 4 lacked CPU time, so the drain was refused. It crashed 3 s later, and restarted.
Of its 1,668 recorded clients, 1,123 were reset. The other 545 had no answer for the remaining 5 to 25 s of the run. All of those last heard from node 3, and sent again only after the crash.
Clients with IDs of nodes 1 and 2, which had been killed after their drains, were all reset.

**Cause.** Their IDs name a live process that has passed the connections on. Its report to the survivor query lists the connections that it committed to the dead process, but only the
latest 1,024, so that the result fits in a message. A silent move leaves far more clients with the source's IDs.

**Fix.** Those packets reach the worker that issued their IDs, so the list need not be distributed. A worker keeps the key of every connection that has left it, 8 bytes each, for at least
twice the idle timeout. It resets those of a crashed target that are not among the survivors.

**Rejected.** A survivor query of the live source, as of a drained one. Its own connections would fill the filter of survivors.

**Limit.** A client with the IDs of a live node, whose connection has moved twice without a packet, is reset only if it is among the 1,024.

**Test.** `idle_clients_of_a_crashed_target_are_reset_by_their_source`. Without the fix, 517 of its 2,051 clients on the target time out.
