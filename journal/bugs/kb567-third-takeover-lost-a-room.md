# KB567: one member's third takeover lost its whole room

**Found by** `tests/audit/run-faults --replication --plan takeovers --load small-rooms`.

**Symptom.** A pause of 200 ms lost 31 of 120 members, which would have survived it without replication.

**Cause.** The standby refused a unit's third takeover within a minute, and relied on the owner not to enroll such a unit. But a member is enrolled with its group.
The standby refused that group whole, and the replaced owner dropped it too.

**Fix.** A standby promotes whatever was enrolled. Only the owner's probation limits takeovers.

**Test.** That command, with `--seed 3 --duration-s 40`.
