# KB224: with `--target`, offline clients' IDs were hashed to a node that got no client packets

**Found by** a model testing the operator's tools.

**Symptom.** A firewall blocked node 2's tunnel, and 30 clients were offline. `drain --target 3` exited with 0, and 9 or 10 returning clients got no answer.

**Cause.** The fix of [KB173](kb173-old-ids-hashed-to-a-blocked-node.md) looked only at the nodes that the drain had checked as targets. That also missed preferred targets' peers, and sites with over 8 other nodes.

**Fix.** Once a client is unconfirmed, the source checks every serving node once, 16 at a time, and is not safe to stop before. If one fails, it returns to `draining`.
An upgrade in place skips that.

**Test.** `client_paths::offline_clients_keep_the_source_if_the_blocked_node_is_no_target`.

**Cost.** Such a drain sends up to about 64 probes of 1.3 kB to each serving node. Its duration in a large site is not measured.
