# KB238: a backend's reset came after 60 s if a target died just after COMMIT

**Found by** a model reviewing the tests. It was the cost of the fix of KB190.

**Cause.** The connector did not know a handoff's target, so it could not tell a dead one from a paused one, whose sessions it must keep.

**Fix.** Each link names its worker and a random instance (`Frame::Origin`), and the source names the target before it detaches (`Frame::NextOwner`). The session expires
`resume_timeout` after that instance's kernel has closed its link. The kernel of a paused target keeps its link. A restart is another instance.

**Rejected.** Passing on the nodes' proofs of death, which a killed process without a supervisor does not leave.

**Failed attempt.** Taking a silent link for a death too. That closed live clients (KB291).

**Tests.** `failures::backend_of_a_dead_target_is_reset_within_resume_timeout`, which was expected to fail before. It now names the target and removes its link,
which it had not modelled. `session_waits_for_a_target_that_may_be_alive` and `session_waits_for_a_handoff_whose_target_is_paused` guard KB190.

**Cost.** Two new link frames, which earlier releases skip, and 21 bytes for each move.

**Still open.** The wait stays 60 s if the target's machine fails, which looks like a cut after which the source must get its batch back:
`known_issue_backend_of_a_target_without_power_is_not_reset_within_resume_timeout`. It also does while a node of an earlier release has a link, and for a session that is detached during an upgrade of the connector.
