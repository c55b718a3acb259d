# KB78: a node with a retired connection ID key took traffic

**Found by** a model testing the operator's commands.

**Symptom.** A node restored from a backup that predated a rotation was ready. It failed 64 to 68 of 300 new clients, and behind ECMP a
third of the others' connections.

**Cause.** One fingerprint covered the whole keyring. It differs during every rotation, so a mismatch could not be treated as a fault.

**Fix.** Members announce a fingerprint of each key. Two are compatible if each has the other's active key, which holds in every step of a
rotation. A starting node that is incompatible with most nodes accepts nothing, fails `/ready`, appears cordoned and exits with an error once the other nodes have answered.

**Failed attempt.** The node at first kept running until a reload. Nodes that share a service socket on one machine get packets whatever
`/ready` says, so 56 of 150 connections were still lost.

**Tests.** `unfit_nodes::node_that_starts_with_incompatible_id_keys_takes_no_traffic_and_must_exit` and
`keys::node_that_starts_with_other_connection_id_keys_exits`.

**Cost.** 7 to 11 bytes in an announcement. Nodes of earlier releases are not compared. Replacing the keys without a rotation now needs all
earlier nodes to stop or reload.

**Limit.** Nodes that start within 10 s of each other in an idle site are not compared. The first version let a newcomer outvote a node
that had started less than 2 s earlier.
