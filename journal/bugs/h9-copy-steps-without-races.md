# H9: no seed raced a client's or an operator's action against a copy

**Found by** a model running the simulator's ignored tests.

**Symptom.** `seeds_inject_each_kind_of_fault_at_each_step`, which CI does not run, failed: ten kinds of action never took effect at the two steps of a copy.

**Cause.** The generator moved only one fault of a node, a router or a link to those steps.

**Fix.** In the seeds from 10,000 to 15,999 that have a copy, every action that waits for a step waits for that of the copy. All other seeds keep their scenarios.

**Test.** The same test, unchanged. CI runs 20 of those seeds in `seeds_with_races_against_a_copy_keep_every_promise`.
`former-owner-crashes` now has one too: `crash_of_a_former_owner_breaks_no_promise`.
