# Joins failed at a worker's share of the connection limit

- **Found by** a model testing deployment. With 8 workers, joins failed while the node was at 36% of `limits.max_connections`.
- **Cause.** A worker took handoffs only up to its equal share of the limit, but a join can go to no other worker.
- **Fix.** With an application that uses groups, a worker takes handoffs up to the node's limit. That also lets such a group move in a drain.
- **Test.** `room_above_a_workers_share_of_the_limit_gets_its_joins_and_moves`.
- **Cost.** Workers grant credit independently, so each checks the node's limit again when it restores a connection.
