# KB161: a fast-path router never ended its trial with a node of f22cd66

**Found by** a model testing the operator's tools, before any release had the bug.

**Symptom.** That node got every packet twice.

**Cause.** Heartbeat field 32 had changed its meaning from a count to an address.

**Fix.** The new announcement has new fields, so each release sees the other's nodes as lacking the fast path.

The finder's script also expects the kernel to forward to such a node, and so still fails. That node cannot say whose frames arrive, so
forwarding to it would bring KB75 back. It now gets each packet once.

**Test.** `message::tests::node_of_f22cd66_is_no_target_of_kernel_forwarding`.

**Cost.** During an upgrade from f22cd66, packets between the releases take the tunnel.
