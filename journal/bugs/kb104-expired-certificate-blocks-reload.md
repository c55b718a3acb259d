# KB104: no command could renew an expired site certificate

**Found by** a model testing the operator's tools.

**Symptom.** With a valid certificate on disk, `reload` and `upgrade --if-needed` exited with 1. SIGTERM could then open no peer link, and
closed the node's clients.

**Cause.** Each command first verifies the running node's certificate.

**Fix.** Once the loaded certificate has expired, the node takes the credentials for each new admin connection and peer link from its files,
if those are valid. Nothing else is reloaded. A fallback to SIGHUP in the commands was rejected: it works only on the node's machine, and
reports no error.

**Test.** `keys::expired_certificate_is_renewed_without_a_restart`.

**Cost.** Until the reload, each such connection reads four small files.
