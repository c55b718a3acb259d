# H6: most drains were not held to 10 s

**Found by** a model reading the checks.

| excused | now | test |
|---|---|---|
| Any drain that overlapped any fault | A fault extends the bound by the time that it affects | `fault_extends_the_bound_of_a_drain_only_by_its_own_time` |
| Its failure, whichever member had the fault | In a simulation, only if the source had one or every target, or behind ECMP after a used target's outage | `fault_permits_a_failed_drain_only_at_its_source_or_without_a_healthy_target` |
| Every drain in half of all seeds | Only a cancelled one, or one in those seeds or under a fault for which the scenario leaves no target | The seeds |
| Every upgrade in place | Each step of one without a fault is timed | The `node-upgrade` trial |
| Every refused handshake, if any drain was refusable or any node was out | Only while such a node is draining or drained | `refusable_drain_permits_no_refused_handshake_before_it`, `crash_of_another_node_permits_no_refused_handshake_without_a_drain` |

An upgrade with a fault must end within 10 s of that fault's end, or its trial fails.

**Not repaired.** In `chaos`, any fault permits a drain to fail in the random scenario and at peak load.
In the other scenarios that permit a failure, the fault hits the source or its only target.

**Found.** The first rule also rejected two refusals among 49,000 seeds. Both followed a fault and lost nothing, which the guarantees allow, so the rule now permits them.
The product's reason is misleading in each:

| seed | fault | the refusal says |
|---|---|---|
| 30623 | Behind ECMP, the target of all three connections pauses for 4.4 s | That the other nodes may not receive on the service address |
| 2764, with rooms | The source restarts while the only other seed is paused, and is drained 270 ms later | That no serving node would remain, although one serves |

**Second check.** A model that wrote neither rule found the product within its guarantees, but both exemptions wider than their causes.

| excused | now | test |
|---|---|---|
| A failed drain after any fault of any node that had sent READY, also behind routers and for dropped replies | Only that node's outage behind ECMP, which can fail the balancer check | `used_target_permits_no_failed_drain_behind_routers_or_without_an_outage` |
| A failed drain of a node that started during one seed's fault | Only if no other seed was in service without a fault | The seeds |
