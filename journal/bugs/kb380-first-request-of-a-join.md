# KB380: the first request of a join was sent as a drain's

**Found by** replacing two flags of a plan with `MoveReason`.

**Symptom.** A target that was behind its clients' packets ignored the first REQUEST of a join, and granted only its retransmission. A terminating source could also ask for the target's reserve for a join.

**Cause.** The scheduler marked a plan as directed after it had sent the request.

**Fix.** The reason is an argument of `add_plan`.

**Test.** `target_that_is_behind_its_client_packets_grants_the_first_request_of_a_join`.
