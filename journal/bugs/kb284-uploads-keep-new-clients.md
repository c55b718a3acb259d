# KB284: a worker that uploads saturate keeps new clients beside an idle peer (fixed)

**Found by** a model reviewing the fix of [KB236](kb236-uploads-cause-refusals.md), which caused it.

**Symptom.** New clients waited 1.5 s for replies, against 15 ms before that fix. Without a peer, 3,000 arrivals raised the delay of the earlier clients from 1.8 to 6 s.

**Cause.** The worker started each handshake in its next time slice, before it would have passed it on. It did so until uploads were only 15% of its load.

**Fix.** It starts only handshakes that can go to no other node, and only while uploads are over half of its load.

**Result.** The new clients' largest delay was 18 and 25 ms in two real runs. Without a peer, the earlier clients' was 2.9 s in one run.

**Test.** `worker_that_uploads_keep_behind_passes_new_clients_to_an_idle_peer`.

**Cost.** If every node is saturated, a handshake first waits for up to 400 ms and passes through a second node. On the most starved nodes, one of four runs then had timeouts, against none of eight.
