# KB271: Retry tokens failed on other nodes after a clock step

**Found by** a model testing the system, as a lead.

**Symptom.** A node started with a clock that was a minute off, which was then corrected. A client whose Retry came from another node was refused with INVALID_TOKEN.

**Cause.** A node read the wall clock only at its start and at a reload, and counted on from there.

**Fix.** Each worker reads it again with each status, several times a second.

**Test.** `clock_step::retry_token_is_valid_on_another_node_after_a_clock_step`.

**Cost.** A step of over 15 s invalidates the Retry tokens that the node itself issued in the round trip before it.
