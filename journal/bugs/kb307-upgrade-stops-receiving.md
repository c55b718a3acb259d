# KB307: behind a balancer, an upgrade to a node that no longer received exited with 0

**Found by** a model testing the operator's tools.

**Symptom.** With `nodes_receive = false` or another service port in the new file, the upgrade completed and the node stayed ready. A third of the site's clients timed out.

**Cause.** The drains compare only the addresses that the node's own connections need for replies. Nothing compared those on which it receives.

**Fix.** A node reports the service addresses on which it receives, if packets have come there or it hears no router. The takeover fails at once unless the new node receives on each.
Earlier releases report none. If such a node hears no router, the takeover tests whether the new service addresses are bound.

**Tests.** Those in `upgrade::service_addresses`.

**Closed.** What remained concerned only releases before 0.1.1, which are no longer supported. The code and the tests for them are deleted.

**Cost.** Such a change needs a drain and a restart. The status has the new field `process.balancer_addresses`.
