# KB203: SIGTERM to the main process of a reload stopped nothing

**Found by** a model reviewing the fixes of upgrades, by reading.

**Symptom.** During a reload, `kill $MAINPID` had no effect. With `KillMode=mixed`, a stop would wait for its timeout and then kill the node without a drain.

**Cause.** `watch-upgrade` relied on systemd's default of signalling every process of the unit.

**Fix.** It passes SIGTERM on to both processes. A second SIGTERM changes nothing for them.

**Test.** `upgrade::units::sigterm_to_the_main_process_of_a_reload_stops_both_processes`.

**Cost.** None.
