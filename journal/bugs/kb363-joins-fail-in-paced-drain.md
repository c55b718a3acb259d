# KB363: joins failed during a drain of over 5 s

**Found by** a model testing histories.

**Symptom.** With `handoff.drain_duration = "8s"` and 2,400 rooms on a worker, 3 and 4 of 100 clients that changed rooms got JOIN_FAILED.

**Cause.** A draining node takes no connection, so a join waits for its group to move. The group kept its position in the drain, and a join times out after 5 s.

**Fix.** After 1 s, each retry of a join sends the draining holder a `PendingJoin` message with the name's hash. That group moves next, paced only by spare
capacity. In paced drains of 8 s and 27 s, all 691 and 2,295 joins then succeeded, the slowest in 1.2 s. `f22cd66` discards the message unanswered, so both
nodes need the fix. Nothing depends on its arrival, so it is not negotiated.

**Tests.** `rooms::joins_succeed_during_a_paced_drain_that_outlasts_their_timeout` in the simulator, and `drain::prioritized_groups_move_ahead_of_the_configured_pace`.

**Cost.** Up to 10 messages a second for each such join. A paced drain with many joins ends sooner than its setting. A join still waits for the
pause after the previous batch, which takes the pace of up to 16 groups. From reading, that can fail it with a pace under 4 groups a second for a worker.
