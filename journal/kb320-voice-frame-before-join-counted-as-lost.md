# KB320: the load generator counted a voice frame from before a join as lost

**Found by** a model repeating CI's tests on busy cores.

**Symptom.** `rooms::ten_rolling_restarts_lose_no_chat_and_no_voice` reported one lost datagram in 1 of 3 runs beside seven other tests on 4 cores.

**Cause.** The check was wrong. A new member expected every frame after the first payload that it got from a speaker. But a frame can overtake that payload, as
during a handoff, and pass the room before the join. A trace of every frame on the nodes showed such frames between the member's JOIN and its JOINED.

**Fix.** A missing frame counts once a payload that preceded it was sent after JOINED had arrived. Every frame of a speaker who joined later counts, as before.

**Test.** `frame_that_may_have_passed_before_the_join_is_not_lost_but_a_later_one_is`.

**Cost.** A real loss between a member's join and the first payload that the speaker sends after JOINED is not counted.

**Not changed.** With four or more copies of that test on 4 cores, some frames reach the room over 600 ms late, after their listener has left, and count as lost.
