# KB113: an upgrade dropped `--log` and `--log-format`

**Found by** a model testing deployment.

**Symptom.** A node that logged JSON logged text after an upgrade.

**Cause.** `upgrade` passed on none of the old process's options.

**Fix.** It copies both from the old process's command line, for all three roles.

**Tests.** `upgrade::failures::new_process_keeps_the_log_options`.

**Cost.** None.
