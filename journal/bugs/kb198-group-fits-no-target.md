# KB198: a room that fitted no single target was frozen until the drain timed out

**Found by** a model checking clients' histories.

**Symptom.** With a room of 60 and two targets with room for 40 each, `--dry-run` exited with 0. `drain` froze the room 148 times, and exited with 4.

**Cause.** The plan added up the targets' free slots.

**Fix.** Each worker reports its largest running group, and the plan needs one usable target whose limit admits it.

**Test.** `losses::drain_is_refused_at_once_if_a_room_fits_no_single_target`.

**Still open.** Several groups that fit one by one, but not together, still pass the plan. [KB312](kb312-small-rooms-take-the-slots-of-a-large-room.md) orders those that do fit.

**Cost.** Each status reads every group's member count. That is not measured.
