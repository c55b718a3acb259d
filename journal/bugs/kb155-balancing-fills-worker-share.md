# KB155: worker balancing filled a worker to its share of the limit

**Found by** a model that checked clients' histories, before any release had the bug.

**Symptom.** A node of 8 workers at half of its limit lost 24 of 1,000 connections in a drain to a bad target: the concentrated worker
refused its own recalled connections.

**Cause.** Balancing took half of `max_connections` for a worker's limit, but that value is the whole node's.

**Fix.** It takes half of the worker's share. A recall that a full worker must accept is KB40.

**Test.** `balancing::no_worker_is_filled_beyond_half_of_its_share_of_the_limit` in the simulator.

**Cost.** None.
