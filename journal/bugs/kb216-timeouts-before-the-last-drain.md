# KB216: `upgrade` exited with 0 if the node had timed its clients out before the last drain

**Found by** a model testing the operator's tools.

**Symptom.** The new process paused for 13 s between the drains. It then ended its 20 silent connections, so the second drain had nothing to move, and none unconfirmed.

**Cause and fix.** Those of [KB178](kb178-pause-hides-losses.md). If no connection is left to show its idle timeout, a pause of 3 s counts.

**Test.** `controller::tests::pauses::pause_of_an_interim_node_before_its_drain_is_a_possible_loss`.

**Cost.** None beyond KB178's.
