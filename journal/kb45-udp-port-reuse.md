# KB45: a new client got a closed client's UDP port

**Found by** a model testing deployments. Of 900 clients in turn, 10 to 18 got an earlier client's session at the backend.

**Cause.** The kernel chose each port at random, including those freed a moment before. A UDP backend cannot see a close.

**Fix.** The workers share a table of released ports for each backend port (`connector/ports.rs`), which a handover carries along. A port is avoided
for 10 minutes. If 32 choices of the kernel are all in the table, the oldest is used, but never within 2 minutes of its release.

**Review.** A reviewing model showed that clients on over half of the ports, which all reconnect, leave some without datagrams for 2 minutes. For an IPv4 loopback
backend the connector now takes another address of 127.0.0.0/8. For other backends that stays: the only alternative is another client's session.

**Rejected.** Keeping the old socket open: it would cost a descriptor for each client of the last 10 minutes.

**Limit.** A restart of the connector loses the table, since the connector has no stored state.

**Tests.** `ports::no_client_gets_the_port_of_a_closed_one_even_after_an_upgrade`, and the table's unit test.

**Cost.** With the default 28,232 ports, one backend port that is not on IPv4 loopback can get at most 235 new UDP clients a second in the long run (computed, not measured).
Beyond that, datagrams are dropped and counted. The handover state has a trailing list that `f22cd66` ignores.
