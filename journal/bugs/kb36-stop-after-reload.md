# KB36: after `systemctl reload`, a stop killed the process without a drain

**Found by** a model testing deployment.

**Symptom.** After an upgrade by reload, `systemctl stop`, `restart` and a shutdown sent SIGKILL at once, and 200 of 200 connections were lost.

**Cause.** `upgrade` was still the new process's parent when `MAINPID=` named it. systemd does not wait for a main process that is not its child.

**Fix.** Under systemd, `upgrade` starts the new process through a shell that exits at once, so systemd adopts it before any notification. The same code serves
all three units. A stop during a reload waits for both processes ([KB8](kb8-old-process-dies-in-reload.md)).

**Failed attempt.** The orphan could notify systemd before its shell had exited. It now waits for that, on a pipe.

**Rejected.** An `ExecStop` that waits for `$MAINPID` leaves the cause, and with it [KB101](kb101-crash-late-in-reload.md), and does not run during a reload.

**Tests.** `upgrade::units::main_process_is_never_a_child_of_the_reload_command` tests the cause in CI. `check_stops_after_reloads` in `tests/systemd` tests the effect
for each unit; CI does not boot systemd.

**Cost.** A reload under systemd needs `/bin/sh` and Linux 5.3. A rollback runs the earlier release's `upgrade`, which has the bug ([KB185](kb185-stop-after-rollback.md)).
