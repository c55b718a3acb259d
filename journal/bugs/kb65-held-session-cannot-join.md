# KB65: a held WebTransport session could not join a group on another worker

**Found by** a model testing the guards and the transport.

**Symptom.** With `hold_input` and `join_group` in `accept`, 14 to 18 of 20 joins failed.

**Cause.** The layer did not save whether the request had its answer, so it refused every freeze until then.

**Fix.** The layer saves that in a new state format, and lets a session without an answer move once it has called `join_group`. Other
sessions still stay, because their application may wait for a result on this worker.

**Tests.** `held_session_joins_a_group_on_another_node`.

**Cost.** An older release refuses that format, so such a join to its group still fails, without a loss.
