# KB817: a draining source that was replaced waits 20 s

**Found by** `tests/audit/run-faults --mode direct --replication --load small --plan takeovers --seed 8152` on `52579394`. **Open.**

**Symptom.** A source was isolated for 1.4 s, from 80 ms after the start of its drain, and its standbys took over. The drain ended with status 0 after 21.3 s, and reported a freeze of 19.7 s.
No connection was lost. The checker did not time that drain, because another node crashed during it.

**Probable cause.** The returned source keeps a batch in doubt until `max_in_doubt_timeout`, although its standby has settled it.
