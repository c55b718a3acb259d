# KB42: `upgrade` and `rollout --in-place` exited with 0 after losses

**Found by** two models, testing histories and the operator's tools.

**Symptom.** The old process was killed during its handover. 984 of 1,000 connections were lost, and both commands reported none.

**Cause.** Only finished drains were recorded, and the error of the first one was dropped once the new node had started.

**Fix.** Each old process's end is recorded. Unless its last status showed it empty, that is a loss, estimated as its connections less the interim node's arrivals, and
reported as inexact. A failure of the interim or new node, closed connections and the new process's death count too, and give status 6. `rollout` reads the record even
if its command fails or hides the status, and stops at a node that was restarted instead of upgraded.

A model reviewing that fix found the same after a pause that outlasted the clients' idle timeout. Unconfirmed connections in the last drain now count as a possible loss if either
process was paused for 3 s. **Still open:** clients that confirm the last drain, and then time out in a pause before the upgrade ends.

**Tests.** `upgrade::failures::clients_that_time_out_in_a_pause_are_reported_as_a_loss`,
`upgrade::failures::death_of_the_old_process_is_reported_as_a_loss`, `death_of_the_new_process_is_reported_as_a_loss` and
`rollout_counts_the_connections_of_a_dead_old_process_and_stops`.

**Cost.** A death that lost nothing can give status 6. The status has new optional fields.
