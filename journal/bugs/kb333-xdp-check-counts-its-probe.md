# KB333: an upgrade refused a node whose `[xdp]` queues just fit the limit of locked memory

**Found by** a model reviewing the fix of KB314, which caused it.

**Symptom.** With a limit of 8 MiB, an upgrade from 4, 7 or 8 workers to 8 failed with "No buffer space available". The old process stayed.

**Cause.** The check's attempt on a busy queue locks 1 MiB, which the kernel releases later. If the old process had all the memory, that attempt itself failed.

**Fix.** Opening a queue waits for memory as it does for a busy queue. The first attempt may lack memory if the old process uses the interface and the limit allows all
new queues. `f22cd66` does not report its interface, so only the limit counts for it. Other builds without the report are still refused if they have all the memory.

**Test.** `upgrade::taken_resources::old_process_stays_if_the_xdp_queues_of_all_workers_exceed_the_locked_memory`, whose later upgrades now have the exact limit.

**Cost.** A start or upgrade with too little locked memory fails 2 s later. The status has the new field `process.xdp_interface`.
