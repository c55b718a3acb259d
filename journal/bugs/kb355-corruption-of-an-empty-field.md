# KB355: a property test panicked while it corrupted an empty field

**Found by** a model repeating CI's tests.

**Symptom.** `corrupt_snapshot_is_refused_or_runs_without_a_panic` failed in one of two runs of up to 6,000 cases, with "Attempt to use `Index` with 0-size collection". CI runs 256 cases with a random seed.

**Cause.** The test was wrong. One corruption shortened a field to 0 bytes, and the next selected one of its bytes. The panic came before any call of the decoder.

**Fix.** In that case the corruption adds a field, as every other does that cannot apply to its field.

**Test.** That test. The saved seed fails without the fix and passes with it.

**Cost.** None.
