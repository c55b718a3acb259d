# KB218: a state that was once too large could never move again

**Found by** a model testing groups.

**Symptom.** A group without an estimate had 220 MiB during one drain. It dropped that state, and SIGTERM still closed its member.

**Cause.** The measured size prevented every further `save`, and only a `save` updated it.

**Fix.** A refusal discards the measured size. The growing delay between attempts limits how often it is measured again.

**Test.** `copies::state_that_was_measured_above_the_stall_budget_moves_once_it_has_shrunk`.

**Cost.** A state that stays too large and has no estimate stalls its worker for one `save` in every second attempt of a drain.
