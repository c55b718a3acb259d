# KB14: a paused source understates its load (fixed earlier)

**Found by** a model checking the system with repeated pauses.

**Symptom.** The source reported 1 to 5% load, and overloaded its target for 411 ms.

**Cause and fix.** The meter averaged over the pauses. [Its clock now stops while the worker is starved](../placement.md#a-starved-source).

**Tests.** `pauses_change_no_cost_whether_the_thread_was_working_or_waiting` tests the meter. `source_that_is_paused_repeatedly_moves_nothing_to_a_peer_without_room` shows the promise in the
simulator, but also passes if the meter's clock does not stop.

**Cost.** A paused source overstates its load, by up to 72% in the one measurement.
