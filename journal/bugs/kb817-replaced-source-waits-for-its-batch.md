# KB817: a draining source that was replaced waits 20 s

**Found by** `tests/audit/run-faults --mode direct --replication --load small --plan takeovers --seed 8152` on `52579394`.

**Symptom.** A source was isolated for 1.4 s, from 80 ms after the start of its drain, and its standbys took over. The drain ended with status 0 after 21.3 s, and reported a freeze of 19.7 s.
No connection was lost. The checker did not time that drain, because another node crashed during it.

**Cause.** The returned source kept a batch in doubt until its idle timeout, although its standby had taken it over. In the simulator that happens if neither the target nor the target's standby answers. The audit's run was not reproduced.

**Fix.** A source that is replaced waits one more second for the outcome, which only corrects its counts and redirects.

**Test.** `replaced_source_does_not_wait_for_its_batch_in_doubt`.
