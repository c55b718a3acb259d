# KB101: systemd did not restart a unit whose new process crashed late in a reload

**Found by** a model testing deployment.

**Symptom.** The unit was inactive, with the result `success`.

**Cause.** `upgrade` was the main process's parent, and collected its status.

**Fix.** That of [KB36](kb36-stop-after-reload.md). The watcher of [KB8](kb8-old-process-dies-in-reload.md) exits with 1 if both processes die.

**Tests.** `upgrade::units::main_process_is_never_a_child_of_the_reload_command`.

**Cost.** None.
