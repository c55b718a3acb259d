# KB167: a drain's timeout discarded closed clients' input without counting it

**Found by** a model reviewing the fixes of KB32 and KB48.

**Symptom.** With `--on-timeout close` and a target of an older release, 10 acknowledged uploads were discarded, and the report had `closed`
0.

**Cause.** `CloseAll` counted only open connections. A connection that had closed before, and lost its input 4 s later, appeared only in the
metrics of a process about to stop.

**Fix.** Such a connection counts as `lost` when its input is discarded, and not if the application takes it in time. The first attempt counted it
as `closed`, which leaves the exit status at 0.

**Tests.** `embedded::unread_input::drain_that_closes_at_its_timeout_counts_the_unread_input_that_it_discards`.

**Cost.** None. Progress does not extend the 4 s.
