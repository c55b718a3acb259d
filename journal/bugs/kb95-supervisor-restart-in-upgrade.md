# KB95: a supervisor's immediate restart kept an upgrade from ending

**Found by** a model following up leads.

**Symptom.** In 5 of 107 upgrades the restarted process got the ports. The interim node kept the connections, and a later stop lost them.

**Cause.** Once the old process had accepted `Exit`, the loop only tried to bind.

**Fix.** The loop asks for the status of whichever process has the address. One with another incarnation is reserved and replaced like the first. After three restarts the
next one gets the connections, and the upgrade fails. A router does the same.

**Tests.** `upgrade::failures::process_that_a_supervisor_restarts_between_the_drains_is_replaced_too`. The router's case has no test.

**Cost.** None.
