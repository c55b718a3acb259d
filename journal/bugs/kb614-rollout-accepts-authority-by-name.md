# KB614: a rollout takes a CA of the same name for the old one

**Symptom.** A rollout installed a certificate from a new CA with the old one's name, and without an authority key identifier. It patched all four nodes and exited with 0, and new clients failed.

**Cause.** Neither chain holds the CA's certificate, so only the name is left to compare.

**Fix.** A new certificate whose CA is known only by its name stops the rollout, which asks for `--ca-certificate`. An unchanged certificate passes.

**Cost.** An ordinary renewal by a private CA that omits the identifier needs that option. RFC 5280 requires the identifier.

**Test.** `authority_without_a_key_identifier_must_be_named_unless_the_certificate_stays`.
