# KB635: a fence missed a router's inactive workers

**Symptom.** In the audit's plan `takeovers`, a router sent two packets of a paused owner 226 ms after its successor's first. That breaks P3 with replication.

**Cause.** A node's table lists a router with the number of its active workers, which follows the load. The successor fenced only those: one of two.
The owner woke with its older table, and sent its replies to the second worker. A worker that became active later lacked the fence and the redirect too.
The simulator's routers keep all of their workers active, so it could not show this.

**Fix.** The table also has each router's total, and a takeover fences all of them. The test of whether a witness has ended compares incarnations,
because it had taken a changed count for another process.

**Test.** `router_process_includes_its_inactive_workers`, and the audit's check of P3 at the routers' output.
