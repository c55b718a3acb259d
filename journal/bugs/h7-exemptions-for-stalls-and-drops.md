# H7: faults excused stalls and drops that they could not cause

**Found by** a model reading the checks.

| excused | now | test |
|---|---|---|
| Every stall during any router's fault | In a simulation without rooms, only those of that router's clients | `router_fault_permits_only_the_stall_of_its_own_clients`, `clients_of_another_router_are_timed_during_a_router_fault` |
| Stalls and drops of all of a source's connections during a target's fault | In a simulation, only those committed to that target. Everywhere, drops count towards the bound on connections in doubt | `target_fault_permits_only_the_stall_of_a_connection_that_was_committed_to_it`, `drops_of_more_connections_than_may_be_in_doubt_violate_p6` |
| Any stall for 25 s after `DropReplies` | A stall of at most 1 s | `lasting_fault_permits_only_the_stall_that_the_recovery_takes` |
| Any stall after `BlockTunnel` | A stall of at most 7 s: the documented 2 s of the path check and a recall, doubled by the client's backoff, and 1 s. The tests reach 6 s | The tests that block a tunnel |
| Every stall of a client with loss | The site must send a packet within 300 ms of each packet that it acknowledges | `silence_of_the_site_violates_p5_for_an_impaired_client` |

**Not repaired.** A `chaos` trial does not know a client's router. Its dropped replies, and the simulator's `BlockServiceAddress`, still excuse any stall of the connections that they affect.

**Found.** Nothing, in 13,000 seeds.
