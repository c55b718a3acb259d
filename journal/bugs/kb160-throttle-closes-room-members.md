# A slow copy closed a busy room's members as slow readers

- **Found by** a model testing clients. A room sent 110 Mbit/s, and was drained over a link of 50 Mbit/s. 16 to 19 of 24 members were closed, and `drain` exited with 0.
- **Cause.** A copy that falls behind limits its connections' send buffers. A room cannot slow its fan-out, so it took the blocked members for slow readers.
- **Fix.** A group's members are never limited. Its copy is refused as `stall_budget` if it does not catch up, and the group runs on.
- **Test.** `copy_that_a_slow_link_cannot_finish_closes_no_member_of_a_busy_room`.
- **Cost.** A group that sends faster than the peer link cannot move, even if its application would have waited. A lone connection is still limited, for at most about 2 s in each attempt.
