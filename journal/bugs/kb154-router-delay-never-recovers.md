# KB154: after the latency to a router rose, a node throttled its replies for good

**Found by** a model that checked clients' histories, before any release had the bug.

**Symptom.** In `relay` mode, 15 s after a path had grown to 140 ms, replies still took up to 260 ms.

**Cause.** The least round trip to a router never expired, so propagation delay counted as a queue.

**Fix.** The minimum covers the last 5 to 10 s.

**Test.** `router_delay::tests::lasting_rise_of_the_round_trip_stops_counting_as_a_queue`.

**Cost.** A router's queue that never empties for 10 s counts as the path's delay, and the throttle then responds only to its growth.
