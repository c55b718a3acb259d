# KB2: DATAGRAM frames are lost in planned drains (partly fixed)

**Found by** models measuring drains on separate and on starved machines. [The earlier accounting](../datagram-losses.md) has their counters.

## The backlog of a starved source (fixed)

**Symptom.** A real source with 1,000 connections shared its core with 30 busy loops. Its drain lost 4,625 of 267,040 messages. No buffer overflowed, and the targets counted 9,109 `discarded` packets.

**Cause.** Once a client sends to its target, those packets overtake the ones that wait in the source's socket. The target then could not decrypt the late ones, for two reasons:
a packet number of one byte expands correctly only within 128 of the largest received, and it kept the previous key for only 600 ms.

**Fix.** For 30 s after a handoff, a target follows the first packet that the source has yet to forward. It also expands a number relative to that one, and keeps the previous key while such packets are missing.

**Result.** The same run lost 0 messages. With 80 busy loops the source's receive buffer overflowed, and 22,869 were lost. The targets discarded 16,016 packets of that run, probably after gaps of over 128
packets, which was not examined. Without a drain, 30 busy loops overflow that buffer too, and lost 33,963 messages in 12 s.

**Tests.** `backlog_of_a_source_is_read_after_hundreds_of_later_packets` and `previous_key_waits_30_seconds_at_most_for_the_backlog_of_a_source`.

**Cost.** A late packet is decrypted twice. A previous key can stay in memory for 30 s after a handoff, unless the server's own update is due. The time for the check of each packet is not measured.

## Replies that the target overtakes (open)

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
Two more options were rejected without a trial. A target that held its answer to a key update until the source's replies had arrived would stall the client as long.
Copies of those replies through the target would put a packet number on the wire twice.
[Rollouts of starved sites](kb1-overloaded-rollouts.md) lost about as many frames as the same sites without one. One later pair of runs, with stalls of up to 10 s, lost 66 against 0, for a cause that is not established.

**Test.** `known_issue_replies_that_the_target_overtakes_are_discarded`, which is expected to fail.
