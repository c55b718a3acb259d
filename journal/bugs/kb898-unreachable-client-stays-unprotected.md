# KB898: a client that misses two takeovers stays unprotected

**Found by** `tests/audit/run-faults --mode relay --replication --load large --plan takeovers --seed 8961` on `e073275b`. **Open.**

**Symptom.** One crash lost 8 of 11,118 replicated connections, 11 s after their latest takeover. Each client had been unreachable during that takeover and the one before it, and had completed echoes between the two.
The audit first attributed them to a standby's wait for a core. That all 8 had the same workload showed that this was wrong.

**Cause.** A silent client ends one probation by a timeout, but not two in a row. `has_pending_input` stays set after that timeout, whatever the client sends later, so the next probation waits for the client without a limit.

**Not tried.** Clearing the flag when the client is heard. A client that is silent throughout would still be unprotected, by design.
