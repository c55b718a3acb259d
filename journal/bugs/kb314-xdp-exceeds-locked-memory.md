# KB314: `[xdp]` beyond the limit of locked memory left an upgrade on its interim node

**Found by** a model reviewing the fix of [KB217](kb217-unusable-xdp-strands-upgrade.md).

**Symptom.** With 9 workers and a limit of 8 MiB, the old process left and the new node could not start.

**Cause.** Each worker's queue locks 1 MiB, and the check opened only one queue.

**Fix.** The check holds all queues together, except those of an old process that uses the interface. The limit counts that process's memory too.

**Test.** `upgrade::taken_resources::old_process_stays_if_the_xdp_queues_of_all_workers_exceed_the_locked_memory`, which needs root.

**Cost.** An upgrade that adds `[xdp]` opens each queue twice. Not measured.
