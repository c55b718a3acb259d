# KB260: an intermediate certificate's expiry was neither reported nor survivable

**Found by** a model testing the operator's tools.

**Symptom.** `config check` and the metric gave the leaf's date. After the intermediate had expired, no command could reach the node to
reload a valid chain, and SIGTERM closed its 33 connections.

**Cause.** The expiry of a chain was that of its first certificate, and [KB104](kb104-expired-certificate-blocks-reload.md)'s fix waits for
that time.

**Fix.** It is the earliest of the chain, for site and public certificates.

**Test.** `credentials::expiry_is_that_of_an_intermediate_that_expires_before_its_leaf`.

**Cost.** A chain with a superfluous expired certificate raises the expiry alert.
