# KB150: a file with f22cd66's `handoff.balance_workers` did not open

**Found by** a model testing the operator's tools, before any release had the bug.

**Symptom.** `config check` and `node` exited with 1, so a drained and patched node did not come back.

**Cause.** Balancing had become the default, and its key was removed.

**Fix.** The key is back, and balancing is off by default, as in f22cd66. Outside tests had found six other bugs in it within an hour (KB144 to
KB146, KB152, KB153 and KB155), and all that it gains is CPU time.

**Test.** `node_file::balance_workers_is_a_valid_key`.

**Cost.** By default, a node with 32 workers under a moderate load uses the CPU time of the unbalanced runs in
[worker-balancing.md](../worker-balancing.md): 39.0 µs for a message, against 21.0.
