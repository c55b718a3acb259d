# KB98: an upgrade never ended once the interim node had new clients

**Found by** three models, testing histories, deployment and the operator's tools.

**Symptom.** On a full node, or with a changed protocol or service address, both processes stayed, and `drain` was refused.

**Cause.** The interim node admitted clients up to the whole limit, before the old node had accepted it as a target. Neither node could then drain to the other.

**Fix.** The interim node stays in standby until it is accepted ([KB41](kb41-upgrade-undrains-node.md)). Each node of the pair counts the other's connections against its limit when it
admits a client, and takes the other's connections whatever the limit. Only a lower limit in the new file refuses the upgrade.

**Tests.** `upgrade::failures::full_node_is_upgraded_while_further_clients_try_to_connect` and `unusable_interim_node_takes_no_new_client`.

**Cost.** The other node's count is up to a heartbeat old. So the pair can exceed the limit by the clients of that interval, and near the limit an Initial packet is dropped, not refused.
