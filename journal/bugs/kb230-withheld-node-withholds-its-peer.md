# KB230: a node with a retired site key took its only peer out of service

**Found by** a model reviewing the fix of KB205.

**Symptom.** After a restart or upgrade of the healthy node, both failed `/ready`, and 50 of 50 handshakes timed out.

**Cause.** The withheld node kept sending unreadable datagrams, so the new process took its own keys for the wrong ones.

**Fix.** A node that is withheld for its site keys contacts no seed and answers no unreadable datagram. [KB243](kb243-node-stays-withheld-after-foreign-seed-stops.md) added its recovery.

**Test.** `unfit_nodes::withheld_node_with_a_retired_site_key_lets_its_only_peer_restart`.

**Cost.** None known.
