# KB276: an indented private key was refused

**Found by** a model testing deployment, as a lead.

**Symptom.** A key with indented lines failed with "holds no unencrypted PEM private key", although certificates may be indented.

**Cause.** Only certificate files had their indentation and byte order marks removed before parsing.

**Fix.** Private keys, the CA's included, go through the same function.

**Test.** `credentials::private_keys_may_be_indented_like_certificates`.

**Cost.** None.
