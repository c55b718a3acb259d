# KB320: the load generator counted a voice frame from before a join as lost

**Found by** a model repeating CI's tests on busy cores.

**Symptom.** `rooms::ten_rolling_restarts_lose_no_chat_and_no_voice` reported one lost datagram in 1 of 3 runs beside seven other tests on 4 cores.

**Cause.** The check was wrong. A new member expected every frame after the first payload that it got from a speaker. But a frame can overtake that payload, as
during a handoff, and pass the room before the join. A trace of every frame on the nodes showed such frames between the member's JOIN and its JOINED.

**Fix.** A missing frame counts once a payload that preceded it was sent after JOINED had arrived. Every frame of a speaker who joined later counts, as before.

**Review.** That rule alone exempted a gap of any length that began before JOINED. So a frame also counts if the speaker's period puts it after JOINED.

**Tests.** `frame_that_may_have_passed_before_the_join_is_not_lost_but_a_later_one_is`, `gap_that_begins_before_joined_is_lost_from_its_first_frame_after_joined`.

**Cost.** A real loss of a frame that may have been scheduled before JOINED arrived is not counted. The period needs two consecutive frames after JOINED and
one frame from before it. Without them, counting starts at the first payload that was sent after JOINED.

**Not changed.** With four or more copies of that test on 4 cores, some frames reach the room over 600 ms late, after their listener has left, and count as lost.
