# KB243: a node stayed out of service after its seed with foreign site keys had stopped

**Found by** a model reviewing the fix of [KB230](kb230-withheld-node-withholds-its-peer.md).

**Symptom.** A node with the current keyring started beside its only seed, which had another one. After that seed had been stopped, the node still failed
`/ready`, and its log said to copy the current keyring to it.

**Cause.** A withheld node contacted no seed, so it could not tell a stopped seed from a quiet one, and counted it for good.

**Fix.** A withheld node contacts a foreign seed that has been silent for 1 s, and stops counting it after 3 s. That withholds no newcomer: one that
has the node among its seeds is not silent, and any other does not count the message. A seed whose key ID directly follows the local one still counts for good,
because the local node has then missed a rotation. Only then does the log blame the local keyring. A node that has recovered is withheld again if foreign seeds outnumber it.

**Tests.** `unfit_nodes::node_serves_once_its_seed_with_a_retired_site_key_has_stopped` and the three after it.

**Cost.** A node with an unrelated keyring, or one that has missed two rotations, serves while its seeds are down or cut off for over 3 s. Its only peer then waits for it to stop.
