# KB294: a drain did not report the clients that a cut-off gateway target had closed

**Found by** a model reviewing the fixes.

**Symptom.** A target lost its network for 12 s just after a COMMIT, and closed its 16 clients after `resume_timeout`. It returned before the drain ended, which exited with 0.

**Cause.** A target's outage was compared only with the clients' idle timeout of 60 s.

**Fix.** If the application lists dependencies, an outage of 5 s makes the losses unknown. The source does not know the application's own timeout, so a shorter `resume_timeout` is not covered.

**Result.** That drain exits with 6, also if the target loses only its outgoing packets. Cuts of 4 s exit with 0.

**Test.** `losses::tests::losses_are_unknown_if_connections_with_dependencies_were_cut_off_for_5_seconds`.

**Cost.** Such a drain also reports unknown losses if every client has survived.
