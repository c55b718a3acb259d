# KB232: SIGHUP during a reload ended the unit's main process

**Found by** a model reading the operator's tools.

**Symptom.** `watch-upgrade` is the main process during an upgrade, and died of SIGHUP. A supervisor would then restart the unit.

**Cause.** It handled only SIGTERM.

**Fix.** It passes both signals on to the two processes.

**Test.** `units::sighup_to_the_main_process_of_a_reload_reaches_the_node`.

**Cost.** None.
