# KB23: a drain with open handshakes took 8 s when its targets ran `8a0f9d9`

**Found by** a model checking a mixed site.

**Symptom.** The drain took up to 8.0 s. The documents give 4 s if no target takes handshakes.

**Cause.** The longer timeout applied if any linked node took handshakes, such as an earlier source that was no target.

**Fix.** It applies only if one of the drain's targets takes them. The mixed site was not run again.

**Tests.** `handoffs::link_to_a_node_that_is_no_target_does_not_prolong_the_wait_for_a_handshake`.

**Cost.** In such a drain, a handshake that needs more than 4 s fails, as documented.
