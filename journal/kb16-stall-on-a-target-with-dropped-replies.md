# KB16 (open): a connection that tries a target whose replies are dropped stalls over 300 ms

**Found by** a model running fault trials.

**Symptom.** On a target that other clients confirm, such a client stalls 400 ms and a round trip, and about 1 s without its source.

**Cause.** Only the client's silence shows the fault, and a shorter wait recalls clients in an ordinary radio outage.

**Not fixed.** A test before COMMIT makes the target a second sender ([confirmation](confirmation.md)). No shorter wait was tried.

**Test.** `client_paths::known_issue_client_that_a_confirmed_target_cannot_reach_stalls_beyond_the_bound`.
