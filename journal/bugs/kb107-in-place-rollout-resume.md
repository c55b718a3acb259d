# KB107: an interrupted `rollout --in-place` could not be resumed

**Found by** a model testing the operator's tools.

**Symptom.** The state file recorded node 32769, or every later run waited for a restart of a node that had been upgraded.

**Cause.** An interim node that answered counted as a node, and the file did not say which process the command had started with.

**Fix.** A node that is taking over under an interim ID is left out, and removed from the file. The file has the old incarnation. A resumed rollout waits for an upgrade in
progress, counts its losses, runs the command again, and accepts the process that has replaced that incarnation.

**Tests.** `upgrade::failures::interrupted_rollout_resumes_while_its_upgrade_still_runs`.

**Cost.** The state file has two new optional fields.
