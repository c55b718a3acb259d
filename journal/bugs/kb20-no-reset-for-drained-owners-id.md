# KB20: a client with a drained node's ID got no reset after its new owner crashed

**Found by** `restart_proves_the_interim_node_dead`, which db8ac07 narrowed to clients that had confirmed their new owner.

**Symptom.** A client that was offline during a drain, or was moved just before the crash, waited for its idle timeout.

**Cause.** The dead process had never issued its IDs. Only the source's record of its commits covered them, and the source is usually off by then.

**Fix.** Once a lookup fails after a crash, a node takes a census of the ID's issuer. The verdict covers only the IDs that the issuer had
issued when it drained. [crash-resets.md](../crash-resets.md#a-drained-nodes-ids) compares the options.

**Failed attempt.** The first version also applied the keys that had been committed to the drained node, which reset live connections of a node that served again.

**Tests.** `crashes::client_with_the_ids_of_a_drained_node_is_reset_after_its_owner_crashes`, and `upgrade::restart_proves_the_interim_node_dead`,
which is strict again and passed 8 of 8 runs.

**Cost.** A further census, and the index of the next ID in a drained node's announcement. Speed is not measured.
