# H5: too many connections could be in doubt

**Found by** a model reading the checks.

| excused | now | test |
|---|---|---|
| 512 connections for every target | 128, unless the run may have had a slow target | `more_than_128_connections_in_doubt_with_one_near_target_violate_p4` |
| That many for each node that ever drained | Only for a drain that overlapped the fault | `drain_that_began_after_a_fault_has_no_connection_in_doubt` |
| In the audit, a loss during any node's crash | The node must be a possible target, and an active client must have fallen silent at a fault | The mutations `lose_connection_with_node_that_was_no_target` and `lose_connection_long_before_target_crash` |

**Not repaired.** `chaos` and the audit still allow 512, because no record shows that every READY took under 10 ms. The wire does not show to which
of an unrestricted drain's targets a silent connection was committed. A simulation knows both.
