# KB530: a slow site cannot drain

**Found by** the first runs of 400 nodes, in which 36 drains timed out with `target_unresponsive`.

**Cause.** The source waited at most 100 ms for READY, and the target 150 ms for COMMIT, whatever the round trip. Each timeout halved the window of snapshots, which grew again only if READY came within
30 ms of the shortest round trip.

**Fix.** All these timeouts [follow the round trip](../peer-channel.md#timeouts-of-a-handoff), and every timely READY restores the window.

**Tests.** `drain_over_slow_and_uneven_links_keeps_the_stall_limit`, `drain_of_a_site_that_delays_its_clients_as_much_as_its_peers_finishes`.

**Cost.** On a slow path an aborted freeze lasts up to 210 ms instead of 100 ms, and longer where the site delays its clients anyway.
