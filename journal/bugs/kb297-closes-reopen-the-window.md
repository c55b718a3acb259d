# KB297: a target that closed every arrival kept getting connections

**Found by** a test that failed now and then.

**Symptom.** In 4 of 1,320 runs on busy cores, a drain lost 33 to 38 connections on such a target, whose window is 16.

**Cause.** Each close freed a slot in the window. The worker filled those until the control thread had failed the target, which is late on a
busy machine.

**Fix.** After such a close, an unconfirmed target gets nothing for 1 s, or until a client confirms it or it fails. Keeping the slot for
good was rejected, because a worker could then wait for ever.

**Test.** `close_on_arrival_pauses_a_target_until_a_client_confirms_it` and `drain::target_that_closes_each_arrival_gets_only_its_first_window`.
`embedded::targets::drain_stops_using_a_target_that_closes_its_connections_on_arrival` found it, but fails only rarely without the fix.

With the fix, 1,600 such runs passed.

**Cost.** One close on a healthy target whose clients are all silent delays a drain by up to 1 s.
