# KB272: `cargo test --workspace` failed without root

**Found by** a model running the README's two commands as an unprivileged user on 2 cores.

**Symptom.** `handover::process_with_too_few_descriptors_neither_starts_nor_takes_over` failed with `PermissionDenied`.

**Cause.** It counted the entries of the connector's `/proc/PID/fd`. A connector disables core dumps, so only root may read that directory.
CI runs as root.

**Fix.** The test states its descriptor limit, 153, which is the value that it computed.

**Test.** That test, run without root.

**Cost.** None.
