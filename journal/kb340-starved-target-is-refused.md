# KB340 (open): a drain to a target with a quarter of a core is refused, although it would fit

**Found by** the chaos test `starved_target_stalls_no_connection`, which CI does not run.

**Symptom.** The source's 15,000 mostly idle connections used 0.39 to 0.51 cores, and the target had 0.23 spare, so the drain was refused in both runs. Nothing was lost.
`2de3c6b` is refused too. `f22cd66` moved them in 6.1 s, with a largest stall of 66 ms.

**Cause.** Since [KB13](kb13-part-of-a-core.md)'s fix, capacity counts the CPU time that a worker really gets. A connection's cost is measured on its source. It is probably lower on a starved
target, which handles more packets in each system call. That was not measured.

**Not fixed.** No fix was tried. A drain that starts despite such an estimate would also start on sites that really lack the capacity, and stall their clients.

**Test.** That test is unchanged, and fails.
