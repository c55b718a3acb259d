# KB338: a test of a connector's crash saw a reset in place of a close

**Found by** a model repeating CI's tests on busy cores.

**Symptom.** `no_client_gets_the_port_of_a_client_from_before_a_crash` failed in 1 of 45 runs, at 8 to 10 tests at once on 4 cores.

**Cause.** The test was wrong. A client that answers a close after the node's closing period gets a stateless reset, and quinn then replaces the close's
reason. The test read the reasons of 240 clients in turn. With the clients' thread stopped for 2 s, 12 of 12 runs failed so.

**First attempt.** A task for each client reads the reason at once. With that stop of 2 s, 5 of 10 runs still failed.

**Fix.** The open clients also send nothing from just before the crash, so no packet of theirs follows the closing period. The assertion is unchanged.
With the test's process stopped for 2 s at the connector's restart, 10 of 10 runs fail without this, and none of 10 with it.

**Cost.** None.
