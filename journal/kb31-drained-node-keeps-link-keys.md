# KB31: a drained node keeps its peer link keys

**Found by** a model that compared the documents with the code.

**Symptom.** With a drained node's memory and a capture of the site's network, the snapshots that it sent can be decrypted.

**Cause.** A link's key is deleted only 30 s after the link is replaced or removed, and a drain does neither.

**State.** Open. No fix has been tried, and no test shows it.
