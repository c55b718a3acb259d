# KB334: behind a router, an upgrade to a wrong service address exited with 0

**Found by** a model reviewing the fix of KB307.

**Symptom.** A `direct` node without connections was upgraded to another service port. It stayed ready, and 27 of 60 handshakes timed out.

**Cause.** The takeover compared only the addresses on which the node receives, and a drain only those that its connections need.

**Fix.** Before the interim node takes a client, the takeover compares the addresses that the routers and the old node announce. The new node must reply from each
router address from which the old one does. `f22cd66` announces them too.

**Test.** `upgrade::service_addresses::node_behind_a_router_stays_if_the_new_one_would_reply_from_another_address`, and the same for the previous release.
`node_that_only_a_router_reaches_may_stop_receiving` made the wrong upgrade itself. Its node now starts with its own address and takes the router's.

**Cost.** Such a change needs a drain and a restart. The list of members has the new field `service_addresses`.
