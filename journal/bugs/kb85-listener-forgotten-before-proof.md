# KB85: listeners got no reset after a late proof of death

**Found by** a model testing routing and crashes.

**Symptom.** After `declare-dead` 35 s after a crash, 1 to 5 of 16 listening clients were reset.

**Cause.** A router forgot a silent client after 16 to 32 s.

**Fix.** While a node is silent or a census is unfinished, a router forgets clients only from a full shard.

**Tests.** `recent_clients::tests::silent_client_is_remembered_while_a_verdict_may_follow`.

**Cost.** Meanwhile the cache can grow to its bound of 19 MB for each worker.
