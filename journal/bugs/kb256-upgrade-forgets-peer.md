# KB256: after an upgrade in place, SIGTERM did not wait for a restarting peer

**Found by** a model testing the operator's tools.

**Symptom.** A node's only peer was rebooting. The node was upgraded in place, got SIGTERM, and closed 50 of 50 connections at once,
although the peer returned 3 s later.

**Cause.** Only the old process had known that peer, so the new one took itself for the site's only node.

**Fix.** The status reports `has_had_peer`, and the new process inherits it. `f22cd66` does not report it, so more than one seed then stands
for a peer.

**Test.** `upgrade::units::upgraded_last_node_waits_for_the_peer_of_its_predecessor_after_sigterm`.

**Cost.** After an upgrade from `f22cd66`, an only node with several seeds waits for `drain.timeout` at its next SIGTERM.
