# KB207: a paused target hid the timeouts of a group's members

**Found by** a model checking clients' histories.

**Symptom.** A room had 40 members with an idle timeout of 5 s, and one with 30 s. The target paused for 5.3 s, all 40 timed out, and `drain` exited with 0.

**Cause.** The check of [KB171](kb171-paused-target-hides-timeouts.md) used the time for which a RELEASE can save an entry. For a group that is the longest timeout, and with a timer it is unlimited.

**Fix.** It uses the shortest idle timeout of the entry's connections.

**Test.** `losses::losses_are_unknown_if_the_target_of_a_room_with_a_timer_pauses_for_the_idle_timeout`.

**Cost.** None measured.
