# KB460: the advice for calls during a handoff ran them twice, or kept a group from moving

**Symptom.** Following `docs/applications.md` and the `login` example, a drain repeated purchases. With `can_freeze` instead, a match of 100 never moved.

**Cause.** Nothing told the application that a move was waiting, so it could not stop starting calls.

**Fix.** `prepare_freeze` and `cancel_freeze`: see [the design](../prepare-freeze.md).

**Test.** `group_of_100_members_that_each_call_every_2_s_moves_within_one_call`, and `tests/login.rs`.
