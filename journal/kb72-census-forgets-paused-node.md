# KB72: a census forgot a paused node

**Found by** a model testing routing and crashes.

**Symptom.** Node 2 paused, the router restarted, and node 1 crashed and restarted. All 16 live connections that had moved from node 1 to
node 2 got valid resets.

**Cause.** A member list has only the peers that are heard, so the new router never learnt of node 2. Only a draining node passed on the
silent ones.

**Fix.** Every heartbeat has a digest of the sender's roster. A member with silent or suspect processes sends them to each monitored peer
whose digest differs, until it agrees, and to each joining member with the member list. The census's own rules are unchanged. It still
assumes that some member outlives the others by the 0.4 s in which a paused node becomes suspect.

**Tests.** `restarts::paused_node_blocks_the_verdict_after_every_other_member_has_crashed_in_turn`. In `census_model`, knowledge of a node
now spreads by an explicit step.

**Cost.** 10 bytes in a node's heartbeat. A silent node that is not drained now blocks censuses through any number of restarts, until it is
declared dead. Members of f22cd66 accept the message, but do not send it.
