# KB185: a stop after a rollback to `f22cd66` killed the node without a drain

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** After a rollback by `systemctl reload`, `systemctl stop` lost 200 of 200 connections.

**Cause.** The rollback runs the `upgrade` of `f22cd66`, which has [KB36](kb36-stop-after-reload.md): it is the new process's parent when that becomes the main one.
The rollback also installs that release's units, so only the old process can help.

**Fix.** A node, router or connector whose successor is a child of `upgrade` executes `watch-upgrade` instead of exiting. That is the main process until the command has
exited, and then names the successor, which systemd has adopted by then.

**Closed.** What remained concerned only releases before 0.1.1, which are no longer supported. The code and the tests for them are deleted.

**Test.** `upgrade::units::main_process_is_named_again_after_a_rollback_to_the_previous_release` tests the cause. CI does not boot systemd.

**Cost.** None measured.
