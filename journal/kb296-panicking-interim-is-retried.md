# KB296: a handover goes on although panics of the new build close connections

**Found by** a model reviewing the tests. **Open.** No fix has been tried.

**Symptom.** A new build panicked at each activation after the eighth. In 23 of 100 runs on busy cores, the old node took the 8 healthy connections back,
and tried the interim node again. All 10 were then lost instead of 2. The upgrade reported that, and was undone.

**Cause.** The takeover reads the interim node's [count of panics](kb295-connection-panics-pass-an-upgrade.md) only once the old node is empty.

**To try.** Read it during the handover too, and cancel that.

**Test.** None: the retry depends on the threads' timing.
