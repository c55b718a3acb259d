# KB29: packets were dropped during the backoff of a lookup

**Found by** a model reading the code and the history of the docs.

**Symptom.** After a key's second failed lookup, its packets were dropped for 0.5 to 2 s, even if the owner could answer again.

**Cause.** The backoff refused packets instead of delaying queries.

**Fix.** The packets are held, and their lookup starts when the backoff ends, or when a node returns. Keys that have failed use at most half
of the lookup buffer. A lookup that fails still drops all its packets but the newest.

**Tests.** `packets_that_arrive_during_a_backoff_reach_the_owner`.

**Cost.** The clients of a dead node keep up to 4 MiB of each worker's lookup buffer in use. The rate of queries is unchanged.
