# KB182: lingering sockets saturated a connector's worker

**Found by** a model that reviewed the link and the connector. With 8,000 streams of closed clients, the worker took 88 to 96% of a core, and another client's echo took a median of 272 to 365 ms. It was never released.

**Cause.** The fix of KB162 asked the kernel about every lingering socket every 100 ms, each time through a new netlink socket.

**Fix.** At most 256 are queried in 100 ms, in turn, and none once the backend has read everything (`connector/linger.rs`). The same load then took 12% of a core, and an echo 19 ms.

**Test.** `simulation::linger::many_lingering_sockets_are_queried_in_turn_at_a_bounded_rate`.

**Cost.** With over 256 lingering sockets, the connector notices a backend's reads later. That delay is not measured.
