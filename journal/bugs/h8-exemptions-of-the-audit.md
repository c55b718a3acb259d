# H8: the audit's exemptions were too wide

**Found by** a model reading the checks.

| excused | now | mutation |
|---|---|---|
| Every delay, and every overflow, while a member waited for a core | Not at a peak load, which runs on idle cores | `delay_echo_while_node_waits_for_a_core` |
| A failed handshake in any member's outage | Only that of a router, of a node that answered, or of any member if such a node was draining or starting | `fail_handshake_during_unrelated_crash` |
| Any result of a drain in any member's outage | A loss needs a fault of the source or a possible target, and a timeout an outage in the last 10 s | `fail_drain_during_router_outage` |
| The exit status of a SIGTERM in any member's outage | As for a drain | `fail_sigterm_during_router_outage` |
| Any duration of a drain in any outage | The outage extends the 10 s of a successful drain by the time that it affects | `prolong_drain_during_router_outage` |
| A failed join in any member's outage | Only in a node's | `fail_join_during_router_outage` |
| The close after a SIGTERM, if the nodes that reported a load were over 70% | Every other node must report, and reach 85% | `close_beside_silent_peer`, `close_beside_peers_with_room` |
| A gap in a new member's voice frames within 100 ms of its join | Only if the frame before the gap was sent before the join was answered | None |

**Not repaired.** The small loads, which CI runs five at a time, are still not timed while a member waits for a core. Any node's outage still excuses a
failed join, because no record shows which node holds the name. A drain that overlaps a node's crash is not timed.
