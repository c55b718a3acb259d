# KB178: `upgrade` exited with 0 after a pause had lost every connection

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** Either process was paused for 7 s, against an idle timeout of 5 s. The drains moved 300 dead connections, and `upgrade` and `rollout --in-place` exited with 0.

**Cause.** Only a death or a long silence counted as a loss.

**Fix.** The takeover measures its own pauses and the old process's response times. After 3 s of either, unconfirmed connections in the last drain count as possibly lost.
That missed clients that confirmed the last drain and then timed out. So each node also measures its own pauses while it has connections, as in
[KB202](kb202-paused-source-hides-losses.md): the old one from its reservation on, and the interim node from its first connection to the end of its drain.

**Tests.** `upgrade::failures::clients_that_time_out_in_a_pause_are_reported_as_a_loss` and `clients_that_time_out_after_confirming_the_last_drain_are_reported_as_a_loss`.

**Cost.** Such a pause gives status 6 if any client is silent for another reason, and so does any pause of 3/4 of the idle timeout.
