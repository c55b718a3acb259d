# KB89: a PEM chain was silently truncated

**Found by** a model testing the operator's tools.

**Symptom.** `cat leaf.pem intermediate.pem` gave a file of which only the leaf was read, if the first file lacked its final newline or the
second had a byte order mark. `config check` and `reload` passed, and every handshake failed.

**Cause.** The PEM parser skips a BEGIN marker that does not start its line.

**Fix.** `read_certificate_pem` trims whitespace and byte order marks from each line, and splits a line that ends one section and begins the
next. A marker after other text, as in a comment, still starts no section, so a CA that was commented out stays untrusted.

**Test.** `credentials::concatenated_certificates_are_all_read`.

**Cost.** None.
