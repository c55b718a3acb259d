# KB115: the documented default of `handoff.drain_duration` was refused

**Found by** a model testing the operator's tools.

**Symptom.** `"0s"` gave "must be between 1ms and 60s".

**Cause.** It shared the range of the timeouts.

**Fix.** Its range starts at 0.

**Test.** `node_file::documented_default_of_drain_duration_is_valid`.

**Cost.** None.
