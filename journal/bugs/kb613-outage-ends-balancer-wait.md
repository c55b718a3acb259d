# KB613: an outage in front of the balancer ends the wait for it

**Symptom.** A member got SIGTERM behind a balancer that removes it after 12 s. From 3 s on, the clients' link was down for 2.5 s. The member exited with 0 after 4 s.
Clients stalled for up to 13.5 s, and with a router 1 of 40 timed out.

**Cause.** Silence for `drain.balancer_quiet_period` counts as the balancer's removal.

**Open.** The other members heard nothing in that time either, which could tell the two apart. A longer quiet period avoids it.

**Test.** `known_issue_outage_of_the_clients_ends_the_wait`.
