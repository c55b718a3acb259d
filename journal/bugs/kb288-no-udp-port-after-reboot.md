# KB288: after a reboot, a busy connector had no UDP port for 2 minutes

**Found by** a model that reviewed the third fix of KB45, which caused it. Every port had been used in the last 10 minutes, and no new client got one until the uptime was 120 s.

**Cause.** The table held release times on the monotonic clock, which cannot express a time before the boot.

**Fix.** It holds the end of each quarantine.

**Test.** `ports::tests::port_that_was_released_before_the_boot_keeps_its_age`.

**Cost.** None.
