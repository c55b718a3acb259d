# KB153: a pause of over 20 s after COMMIT lost the batch

**Found by** a model testing clients and applications.

**Symptom.** A node was stopped for 22 s during a move between its workers. It lost that batch, although the clients' idle timeout was 60 s.

**Cause.** On waking, the source found its deadline passed and dropped the batch, before the target's RELEASE could arrive.

**Fix.** A worker that is late to repeat COMMIT waits at least another second for the answer. That holds for a target on another node too.
It still resumes only on RELEASE.

**Test.** `faults::source_that_wakes_after_its_deadline_still_gets_the_release`.

**Cost.** None.
