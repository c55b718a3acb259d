# KB330: the loss check's answers took the wrong router

**Found by** a model reviewing the fix of KB1, which caused it.

**Symptom.** With two routers, of which the first was lossy and unused, 2 to 7 of 30 drains were refused, and blamed the healthy router.
With the source's link to the first router cut, no answer arrived, so a lossy target passed, and 13 to 19 of 100 connections timed out.

**Cause.** A probe names the route of its answer by an index into the target's preferred routers, and the source computed that index wrongly in two ways:

- It used its own list, which is shorter while it avoids a router that the target still uses.
- It compared whole endpoints. A router that uses only some of its workers has another worker count in the check, so it was not found, and the index was 0.

**Fix.** Routers are compared by address. While the source avoids some router, it sends a series of probes for each index, and the best series counts.
With only the second change, 2 of 30 drains were still refused.

**Tests.** `lossy_targets::lossy_target_is_found_if_the_source_cannot_reach_another_router` and `loss_probes::tests::answers_return_through_a_router_that_uses_only_some_of_its_workers`.

**Cost.** No message changes. While the source avoids a router, a check sends one more probe per millisecond for each further router, up to 8 routers.
It can then miss loss on the way back through one router, if the way through another is clean.
