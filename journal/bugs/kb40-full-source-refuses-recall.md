# KB40: a source near its limit refused its own recalled connections

**Found by** a model testing deployments.

**Symptom.** With the source at `max_connections`, 10 to 48 clients stayed on a target whose replies were dropped, and timed out.

**Cause.** Credit for a recall ignored the load, but not the worker's share of the connection limit. A worker that was behind did not answer at all.

**Fix.** Neither applies to a target from which the worker is recalling connections. An offer that turns out to have none of them is held to the limit.

**Failed attempt.** Exempting only requests with the directed flag refused every recall, because a plan's first request lacks it.

**Tests.** `client_paths::source_at_its_connection_limit_takes_every_connection_back`.

**Cost.** A node can exceed `max_connections` by the connections that it had before.
