# KB238: a backend's reset comes after 60 s if a target dies just after COMMIT

**Found by** a model reviewing the tests. **Open.** It is the cost of the fix of KB190.

**Cause.** A connector cannot tell a dead target from a paused one, whose sessions it must keep. It gets no proofs of death.

**Test.** `known_issue_backend_of_a_dead_target_is_not_reset_within_resume_timeout`.
