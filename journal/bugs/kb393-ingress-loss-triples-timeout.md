# KB393: clients hung for 3.8 idle timeouts after the loss of ingress

**Cause.** The liveness test's PINGs restarted the client's idle timer for two timeouts, and the server then ended silently.

**Fix.** With unacknowledged packets, the idle timeout sends CONNECTION_CLOSE with NO_VIABLE_PATH. If no client has reached the worker for
1.375 timeouts, the test ends then. Clients notice after 1.4 timeouts.

**Rejected.** Ending every test that early. A quinn client with a full window answers only at its probe timeout, up to twice the outage
([outages.md](../outages.md)). So a client that alone is unheard still waits for two timeouts.

**Test.** `client_that_the_server_cannot_hear_gets_a_close_and_sooner_if_no_client_is_heard`.
