# KB191: a reload activated a retired key from a backup

**Found by** a model testing the operator's tools.

**Symptom.** After a complete rotation, a keyring from between `add` and `activate` was restored and reloaded. The reload exited with 0, and
all of the node's connections timed out.

**Cause.** The check of KB88 asked only whether the file contains the running key.

**Fix.** The file's active key must not precede every key that the member has. Going back to an older key that the member still has stays
possible, because it undoes an early `activate`.

**Test.** `keys::reload_refuses_a_keyring_that_activates_a_retired_key`.

**Cost.** None.
