# KB296: a handover went on although panics of the new build closed connections

**Found by** a model reviewing the tests.

**Symptom.** A new build panicked at each activation after the eighth. In 23 of 100 runs on busy cores, the old node took the 8 healthy connections back,
and tried the interim node again. All 10 were then lost instead of 2. The upgrade reported that, and was undone.

**Cause.** The takeover read the interim node's [count of panics](kb295-connection-panics-pass-an-upgrade.md) only once the old node was empty.
It never read the new node's, so panics in the second drain neither stopped it nor failed the upgrade.

**Fix.** Both drains read their target's count about every 30 ms. The first is then cancelled. The second is cancelled too, and the interim node tries
the other nodes once, because the old process has exited. `upgrade` exits with 6 in both cases.

During a drain, the share of 1 in 8 refers to at least 64 arrivals, or to all connections of a smaller node. With the plain share, two connections of one
client could fail the upgrade of any node by arriving first. With a share of all connections, a large node would lose an eighth before the drain stopped.

**Tests.** The three in `embedded::upgrade_panics`.

**Limit.** Connections that arrive before the panics are counted still reach the broken build. With 300 clients and a panic in each activation after
the 19th on a worker, two runs lost 29 and 65, and two without the fix 55 and 72. A handover of 100 clients at 5 Hz ends before most have caused an event.

**Cost.** A status request every 20 to 30 ms to the target of each drain, not measured. A client that causes panics in 8 connections while the first 64 arrive can fail an upgrade.
