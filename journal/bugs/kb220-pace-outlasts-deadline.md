# KB220: a drain kept the pace of `handoff.drain_duration` past its deadline

**Found by** a model testing the operator's tools.

**Symptom.** With a duration of 10 s and a timeout of 3 s, SIGTERM closed 778 of 1,500 connections beside an idle peer.

**Cause.** The workers' pace did not depend on the deadline.

**Fix.** Every drain gives its workers a time by which the configured pace must have moved everything: 5 s before its deadline, or half of a timeout
under 10 s. A shutdown that changes the deadline changes that time too. Spare capacity still limits the pace.

**Tests.** `load::drain_with_a_long_duration_ends_by_its_pace_deadline` in the ownership crate, and the controller's
`pace_of_a_drain_ends_before_its_deadline_also_after_a_shutdown_has_advanced_that`. `pace_deadline_shortens_a_drain_with_a_long_duration` covers the worker between them.

**Cost.** A drain with a short timeout is faster than `handoff.drain_duration` or the application's `min_drain_duration`.
