# KB254: after a panic in a reload, the node ignored SIGTERM

**Found by** a model testing the library.

**Symptom.** A `SettingsReloader` panicked at SIGHUP. A later SIGTERM did nothing, so the supervisor killed the node with its clients.

**Cause.** The reload ran on the signal thread, without a panic boundary. `settings_reloader` and `wake_descriptor` had none either, and a
reload that blocked delayed SIGTERM.

**Fix.** A panic in the first two fails that reload, and one in `wake_descriptor` drains the node. SIGHUP's reloads have a thread of their
own.

**Test.** `embedded::callbacks::panic_in_a_reload_fails_only_that_reload` and `panic_in_wake_descriptor_drains_the_node_before_it_stops`.
`node_lifecycle::sigterm_drains_a_node_whose_reload_is_blocked` shows the thread.

**Cost.** One thread. A SIGTERM directly after a SIGHUP can use the previous `drain.timeout`.
