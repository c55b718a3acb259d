# KB225: `upgrade` took a serving replacement node out of service

**Found by** a model reviewing the fix of KB76.

**Symptom.** `upgrade` exited with 1 after 35 s, and the node took no connections until `declare-dead`.

**Cause.** The new process waited for the death of the silent process that its predecessor had replaced.

**Fix.** Neither process of an upgrade in place waits for more than 5 s.

**Test.** `unfit_nodes::replacement_that_upgrades_in_place_does_not_wait_for_a_declaration`, and the controller's
`replacement_that_waits_for_a_declaration_is_in_service_but_accepts_nothing`.

A replacement that is still waiting refuses the upgrade, which would put it into service.
