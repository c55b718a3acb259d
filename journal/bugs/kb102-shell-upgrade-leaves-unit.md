# KB102: `upgrade` from a shell took a node or router out of its unit

**Found by** a model testing deployment.

**Symptom.** The unit became inactive, and the node ran without supervision.

**Cause.** Only the connector compared the two processes' supervision.

**Fix.** A node and a router report whether they have `NOTIFY_SOCKET`, and a new process without it refuses.

**Tests.** `upgrade::units::upgrade_from_a_shell_does_not_take_a_member_out_of_its_unit`.

**Cost.** None. A process of `f22cd66` does not report it, and is not protected.
