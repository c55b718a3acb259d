# KB190: a target that paused for over 5.5 s after READY lost its batch's gateway sessions

**Found by** a model testing clients. After a pause of 8 s, 16 to 48 of 200 clients were closed with 0x4705, and one drain exited with 0.

**Cause.** The source detaches a session at COMMIT, and the connector then waited only `resume_timeout`, although the connection survives a much longer doubt.

**Fix.** A detached session waits 60 s, the default idle timeout, or `resume_timeout` if that is longer.

**Rejected.** Ending that wait when a link fails. The connector does not know the target, and a target that is cut off leaves the batch to its source.

**Tests.** `failures::session_waits_for_a_handoff_whose_target_is_paused`. `connection_lost_in_a_handoff_is_a_reset_at_the_backend` asserted the
reset after 5 s, which was this bug, and now asserts it after 60 s.

**Cost.** If the target died between COMMIT and its attachment, the backend got its reset after 60 s instead of 5.5 s (KB238, since fixed). With a longer idle timeout, a pause of over 60 s still closes the batch.
