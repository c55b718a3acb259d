# KB143: a SIGTERM that nearly fits oscillates (partly fixed)

**Found by** a model checking the system on starved machines.

**Symptom.** About 700 connections moved to a starved target and back every 2 s. In the simulator, up to 9 of 18 connections that fitted were closed at the deadline.

**Cause.** A light load hides that a core is shared, so within 3 s of each recall the target announced nearly a whole core again. The backoff then excluded it until after the deadline.

**Fix.** A share that was measured at saturation recovers by only 4% of a core a second. In the last 5 s there is no backoff and no recall for an overload ([KB7](kb7-sigterm-on-starved-nodes.md)).

**Tests.** `sigterm_fills_a_peer_that_was_overloaded_earlier_in_the_drain` and `share_of_a_saturated_worker_outlasts_its_load_and_then_recovers`.

**Still open.** Connections can still return before those 5 s: 9 to 15 returns of 18 connections, against up to 32. `known_issue_sigterm_moves_connections_back_from_a_peer_that_they_fit` shows it.
The recall is also what ends the overload of that peer's own clients, so it was kept.

**Cost.** After a saturating contention ends, an idle worker understates its capacity for up to 23 s, so a drain to it can be refused meanwhile.
