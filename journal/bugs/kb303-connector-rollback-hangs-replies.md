# KB303: a connector's rollback to f22cd66 left replies hanging

**Found by** a model testing the gateway, before any release had the bug.

**Symptom.** With nodes of `f22cd66` and a busy link, half of 100 replies stopped at the rollback, with no end and no error.

**Cause.** The queue of channels that wait for a link is not saved. Only a new process of this release rebuilt it, and `f22cd66` got no event for a channel whose socket had closed.

**Fix.** The old process schedules every channel with unsent output before it saves its state. Each release restores that schedule.

**Test.** `mixed_releases::replies_that_wait_for_the_link_survive_a_rollback_of_the_connector`.

**Cost.** One more pass over the channels in the freeze, not measured.
