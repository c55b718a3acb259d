# KB364: a drain reorders a backend's datagrams on a saturated link

**Found by** a model testing clients. The bug is open.

**Symptom.** Uploads filled the path to the connector, of 40 Mbit/s with a queue of 150 ms. Six drains gave 0 to 21 inversions in about 40,000 datagrams, and lost none.

**Cause.** The source returns datagrams and answers the barrier on its TCP connection, behind the uploads. After `BARRIER_TIMEOUT`, 250 ms, the connector
releases the newer datagrams, and forwards the returned ones when they arrive.

**Failed attempt.** With a timeout of 10 s, none of 6 runs showed that pattern: all clients get a few datagrams about 200 positions late. One of 2 runs with 250 ms did. But the
wait then exceeds a drain's 300 ms. Discarding late datagrams would lose them, as could returning them over UDP on that path.

**Not explained.** All 9 runs with 10 s still had 1 to 10 inversions. Most swap two adjacent datagrams, also before any drain. The others swap two parts of the
burst that one client gets when its barrier ends. Both fit a swap of two packets, for example by the queueing discipline on loopback. That was not verified.

**Test.** `simulation::moves::known_issue_datagram_that_returns_after_the_barrier_timeout_is_reordered`.
