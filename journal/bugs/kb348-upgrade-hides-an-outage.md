# KB348: `upgrade` exited with 0 after an outage had lost every connection

**Found by** a model testing the operator's tools.

**Symptom.** The machine was cut off for 8 s during the handover, or its only router paused. Both drains moved 48 connections that had timed out, and `upgrade` and `rollout --in-place` exited with 0.

**Cause.** [KB178](kb178-pause-hides-losses.md)'s fix measures only pauses of the processes. The two nodes share a machine, so they still heard each other.

**Fix.** During an upgrade, the time without any router counts as a pause, if the node has had a router and gets no packets from a balancer.

**Rejected.** Counting an upgrade as lossy if no client confirms it. That would also fail a node whose only clients have vanished.

**Not covered.** Behind a balancer, a node cannot tell an outage from silent clients. That case was not tested.

**Test.** `outage_of_every_router_during_an_upgrade_is_a_possible_loss`.

**Cost.** An outage of 3/4 of the idle timeout gives status 6 even if no client has timed out.
