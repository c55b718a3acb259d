# KB321: beyond 14,116 open streams to one backend, the connector stalled

**Found by** a model testing the gateway. `f22cd66` has it too.

**Symptom.** With 19,200 open streams, another client stalled for over 38 s, and most clients were closed with 0x4705.

**Cause, fix and cost.** Those of [KB306](kb306-ephemeral-ports-stall-connector.md). The same load now delays the other client by 0.17 s at most.

**Tests.** `streams_fail_without_a_search_each_while_every_port_is_open` in `connector/stream_ports.rs` counts the kernel's searches.
`stream_ports::stream_without_a_port_fails_alone` opens every port of a small range; it also passes without the fix.
