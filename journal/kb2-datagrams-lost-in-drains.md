# KB2: DATAGRAM frames are lost in planned drains (open)

**Found by** models measuring drains on separate and on starved machines. [The earlier accounting](datagram-losses.md) has their counters.

**Simulated attempts,** with 100 clients and three seeds each:

| Condition | Lost with a drain | Lost without |
|---|---|---|
| Both nodes get 15% of a core | 0 | 0 |
| The source's replies reach the router 480 ms late, from 100 ms before the drain | 98 to 121 | 0 |
| The same delay, built up over 0.6 s and 1 s before the drain | 0 to 9 | 0 |
| That delay ends after 2 s, so that later replies overtake | 98 to 121 | about 3,100 |

**Cause.** No node dropped a packet in these runs. The target's replies overtake the source's, and the client discards the late ones, as it does when such a delay ends without a drain.
In a run with 20 clients, quinn logged only "failed to authenticate packet", and no duplicate. 5 clients had started a routine key update, and 4 lost 5 to 17 frames each. Delays of 200 and 300 ms lost none.
So the likely mechanism is that the client discards its old keys three probe timeouts after the target has answered the update, which RFC 9001 permits.

**Failed attempt.** Packet numbers of at least 2 bytes, in case the late ones were expanded wrongly, left the losses as they were.
The target cannot postpone its answer to a key update, because it must use the new keys for the ACK.

**Not fixed.** COMMIT would have to wait until the source's last reply has passed the router, which freezes the connection for longer than 300 ms, or refuses the drain that ends the stall.
The losses on starved real machines were not reproduced, and the simulator has no receive buffer that could overflow.

**Test.** `known_issue_replies_that_the_target_overtakes_are_discarded`, which is expected to fail.
