# KB181: the reload that a withheld node advised was refused

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** A node that had started with a retired connection ID key logged that it needed the site's keyring and a reload. That reload exited with 1.

**Cause.** A reload refuses a keyring that lacks the key in use, and did so for a withheld node too.

**Fix.** Since `2ce39f4` such a node exits, and its error advises no reload. It serves after a restart with the current keyring.

**Limit.** A node whose retired key goes unnoticed (KB180) still refuses that reload. Its error advises a restart.

**Tests.** `keys::node_that_starts_with_other_connection_id_keys_exits`.

**Cost.** The correction takes a restart of a node that has no connections.
