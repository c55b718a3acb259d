# KB327: a connection whose return was released stayed on a target without replies

**Found by** the simulator, with seed 1172 of `matches`.

**Symptom.** A target whose replies were dropped paused for 257 ms while it returned a room. The drain was safe to stop, reported no loss,
and the room's clients timed out.

**Cause.** Between COMMIT and RELEASE the target reported the connections as absent, so the source stopped following them. The target's own
check had dropped them too.

**Fix.** A connection in a committed batch is reported as suspended. A RELEASE starts the worker's own check of its clients again.

**Test.** `room_recalls::room_whose_return_is_released_is_recalled_again`. It was not shown with real processes.

**Cost.** A drain also waits for an unconfirmed connection that is in doubt between its target and another node. A query about an absent
connection reads the worker's batches (not measured).
