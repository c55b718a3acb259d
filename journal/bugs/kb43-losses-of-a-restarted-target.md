# KB43: a drain miscounted its losses once a target's process was replaced

**Found by** models testing histories and deployments.

**Symptom.** `drain` exited with 0 although 1,049 connections had died with a target's second process. After an early crash it reported 1,089 for 92.

**Cause.** The counts were kept for each server ID, and the presence for its first process.

**Fix.** Workers and the controller count for each process. Counts follow an upgrade in place to the successor. If a node dies that may have got
connections from a drained target, `has_unknown_losses` is set and the status is 6. Two more gaps are closed: groups count as `lost_groups`, even without
members, and connections on a target of `8a0f9d9`, which were never counted, are. A query follows a connection to another worker of its target.

**Tests.** The simulator's `losses` module, `controller::losses::tests`, and `recalls::recall_follows_a_connection_to_another_worker_of_the_target`.

**Cost.** The report has two more fields. A drain waits up to 5 s for any silent node that may have got its connections from a target.
