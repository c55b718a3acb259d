# H4: the simulator took a node's own actions for faults

**Found by** a model reading the checks.

**Symptom.** A SIGTERM drain that was stuck beside a healthy peer closed its connections, and the run passed.

**Cause.** The simulator recorded the node's `CloseAll` as an outage, and its exit as a crash. It also left out of the record every packet that a
balancer sent to a stopped node while failing open, even if only the nodes' own readiness had made it fail open.

**Fix.** `availability.rs` derives from the scenario and the injected faults which peers could have taken the connections. The close and the exit are faults
only if there was none for the last 10 s, or the node itself had a fault. The balancer's packets are left out only if the scenario left no healthy node in service.

**Test.** `close_after_sigterm_is_excused_only_without_a_target`. The balancer's rule has no test, because no known bug makes every healthy node unready.

**Limit.** A named scenario that sets `allows_refusal` counts as having no target. No generated scenario sets it.

**Found.** Nothing, in 10,000 seeds, 2,000 with the gateway and 1,000 with rooms.
