# KB90: `certificate issue` replaced working credentials with invalid ones

**Found by** a model testing the operator's tools.

**Symptom.** With two CAs in `site-ca.pem` and the second one's key in `site-ca.key`, it exited with 0, and the new certificate failed with
BadSignature.

**Cause.** The issuer was the file's first certificate, whatever the key. Nothing checked the result.

**Fix.** The issuer is the last valid certificate with the key's public key. The certificate and its key are staged, loaded as a member
would load them, and only then renamed.

**Test.** `credentials::certificate_comes_from_the_ca_of_the_key_in_a_file_of_two` and `credentials::invalid_renewal_changes_nothing`.

**Cost.** None.
