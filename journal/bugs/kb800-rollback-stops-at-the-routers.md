# KB800: a rollback to 0.1.1 stops at the routers (fixed)

**Found by** a rollback of a loaded site with the operations guide's command.

**Symptom.** `rollout --exec --router-exec` patched the nodes, and then failed with "upgrade the nodes first". Nothing was lost, but it could not be resumed.

**Cause.** Requests reach a router through a node, and 0.1.1 passes none on. The rollout checked only the router's release.

**Fix.** A router that no request can reach is patched as one of 0.1.1 is: it drains at SIGTERM. Such a router cannot say that a balancer checks it, so routers with
different service addresses need `--in-place` or a restart by hand, in both directions.

**Test.** `rollback_patches_the_routers_after_the_nodes`.
