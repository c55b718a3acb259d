# KB898: a client that was silent in two takeovers stayed unprotected

**Found by** `tests/audit/run-faults --mode relay --replication --load large --plan takeovers --seed 8961` on `e073275b`. A single crash lost 8 connections, 11 s after their last takeover.

**Cause.** A silent client ends one [probation](kb582-unprotected-after-two-takeovers.md), but not two in a row. These clients had completed requests between their two outages, but nothing recorded that once the first probation had ended.

**Fix.** While a replica says that its client's input is pending, each delta checks that again.

**Test.** `client_that_is_heard_between_two_outages_is_protected_during_the_second`.
