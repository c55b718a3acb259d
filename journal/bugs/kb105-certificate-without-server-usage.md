# KB105: `reload` accepted a certificate without `serverAuth`

**Found by** a model testing the operator's tools.

**Symptom.** Afterwards no command reached the node, not even the `reload` that would have restored the previous files.

**Cause.** The certificate was verified only as a client's.

**Fix.** A node's and a connector's certificate is also verified as a server's. An administrator's needs only `clientAuth`.

**Test.** `credentials::only_an_administrator_may_lack_the_server_usage`.

**Cost.** None.
