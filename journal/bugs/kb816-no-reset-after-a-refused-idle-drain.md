# KB816: idle clients get no reset if their source still runs

**Found by** `tests/audit/run-faults --mode direct --load compact --plan whole-node-moves --seed 8164` on `52579394`, with a crash of node 4 at 113 s that the plan no longer has. **Open.**

**Symptom.** Node 3 moved 27,154 of 49,040 connections to node 4, most of them [without a packet](../idle-handoffs.md). Node 4 lacked CPU time, so the drain was refused. It crashed 3 s later, and restarted.
Of its 1,668 recorded clients, 1,123 were reset. The other 545 had no answer for the remaining 5 to 25 s of the run. All of those last heard from node 3, and sent again only after the crash.
Clients with IDs of nodes 1 and 2, which had been killed after their drains, were all reset.

**Probable cause.** Their IDs name a live process that has passed the connections on, as after [a rebalance](../../docs/crashes.md#which-connections-have-ended). A silent move makes that case common.
