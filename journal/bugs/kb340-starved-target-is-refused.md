# KB340 (open): a drain to a target with a quarter of a core is refused, although it would fit

**Found by** the chaos test `starved_target_stalls_no_connection`, which CI does not run.

**Symptom.** The source's 15,000 mostly idle connections used 0.39 to 0.51 cores, and the target had 0.23 spare, so the drain was refused in both runs. Nothing was lost.
`2de3c6b` is refused too. `f22cd66` moved them in 6.1 s, with a largest stall of 66 ms.

**Cause.** Since [KB13](kb13-part-of-a-core.md)'s fix, capacity counts the CPU time that a worker really gets. A connection's cost is measured on its source. It is probably lower on a starved
target, which handles more packets in each system call. That was not measured.

**Not fixed.** No fix was tried. A drain that starts despite such an estimate would also start on sites that really lack the capacity, and stall their clients.

**In the simulator,** batches save only the cost of a loop iteration. Drains of 380 and 450 clients with 100 requests a second to a quarter of a core were refused after most had moved, and one of 410 passed.
A node with a quarter of a core served each of those loads with stalls of at most 52 ms.

**Tests.** That test is unchanged, and fails. `known_issues::known_issue_drain_that_fits_a_starved_target_is_refused` sets the lower cost on the target itself, so it shows the effect of that cause, and does not prove it.
Its target has clients, and so knows its share. An idle one [overstates it](kb140-idle-target-overstates-its-share.md), and is no longer refused, because a busy source may fill an empty node to 95%.
