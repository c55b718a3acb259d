# KB258: the documented rollback in place left upgraded nodes on the new release

**Found by** a model testing the operator's tools.

**Symptom.** A rollout stopped at node 3. The same command with the previous package resumed there, and exited with 0.

**Cause.** The page omitted `--from-start`, and a rollout compares only the text of its command.

**Fix.** The page has the option. A resumed rollout also stops if a node comes back with another release than the nodes before the
interruption.

**Test.** `upgrade::previous_release::resumed_rollout_fails_if_its_command_now_installs_another_release`.

**Cost.** Resuming with a newer release needs `--resume`.
