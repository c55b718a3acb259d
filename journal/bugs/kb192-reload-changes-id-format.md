# KB192: a reload applied another `connection_id_format`

**Found by** a model testing the operator's tools.

**Symptom.** Every reload exited with 0, and 300 of 300 connections timed out.

**Cause.** A node compared only the formats' lengths, which are equal, and a router compared nothing. The fingerprints that a starting node
compares ignored the format too.

**Fix.** The check that both roles share refuses the change, and the format is part of each key's fingerprint.

**Test.** `keys::keyring_with_another_id_format_is_no_replacement_and_does_not_match`.

**Cost.** None.
