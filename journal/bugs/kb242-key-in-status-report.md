# KB242: a worker's status report could carry a packet key to the heap

**Found by** the memory scan of a drained node, which failed now and then.

**Symptom.** In 21 of 136 concurrent runs, the drained node's memory still held one connection's packet key.

**Cause.** A backtrace for each allocation placed the key in the unused bytes of a boxed status report. The report is built on the stack,
where a cipher had presumably left the key.

**Fix.** The worker clears the stack before it builds the report, and 120 of 120 runs then passed. Clearing it before each handoff step did
not help. Another value with unused bytes could pick up a key in the same way, which only the scan would show.

**Test.** `drained_node_holds_no_key_of_its_connections`.

**Cost.** 32 KiB are zeroed for each report. Not measured.
