# KB31: a drained node kept its peer link keys

**Found by** a model that compared the documents with the code.

**Symptom.** With a drained node's memory and a capture of the site's network, the snapshots that it had sent could be decrypted.

**Cause.** A link's key is deleted only 30 s after the link is replaced or removed, and a drain did neither.

**Fix.** A node that has been drained for 10 s dials each linked peer again, and repeats a failed dial every 10 s. Both ends then delete the
old key after 30 s. Removing the links was rejected: a drained node still answers on them. A node that keeps serving after a partial drain
replaces its keys only at its next drain.

**Test.** `drained_node_replaces_each_link_key_once`.

**Cost.** One TLS handshake for each peer of a node that stays drained for 10 s.
