# KB8: under systemd, the old process's death in an upgrade ended the moved connections

**Found by** the documents, which listed it as a limit.

**Symptom.** systemd restarted the whole unit.

**Cause.** The old process was the main one until it exited. Naming the new one earlier would only move the problem to that one's death.

**Fix.** A third process, `watch-upgrade`, is the main one during the reload. When either process ends, it names the other. At a stop it waits for both.

**Rejected.** `ExecStart=-` with `Restart=always` would hide every crash from systemd.

**Tests.** `upgrade::units::either_process_of_a_reload_can_die_without_ending_the_main_process`. Kills of either process, of both, and a stop during a reload were also run under systemd 252.

**Cost.** `MainPID` is the watcher's during a reload.
