# KB614: a rollout takes a CA of the same name for the old one

**Symptom.** A rollout installed a certificate from a new CA with the old one's name, and without an authority key identifier. It patched all four nodes and exited with 0, and new clients failed.

**Cause.** Neither chain holds the CA's certificate, so only the name is left to compare.

**Open.** `--ca-certificate` gives the rollout that CA's key. Refusing every such chain would also stop ordinary renewals by CAs that omit the identifier.

**Test.** `known_issue_authority_of_the_same_name_passes_without_a_key_identifier`.
