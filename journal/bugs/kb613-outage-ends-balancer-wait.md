# KB613: an outage in front of the balancer ends the wait for it

**Symptom.** A member got SIGTERM behind a balancer that removes it after 12 s. From 3 s on, the clients' link was down for 2.5 s. The member exited with 0 after 4 s.
Clients stalled for up to 13.5 s, and with a router 1 of 40 timed out.

**Cause.** Silence for `drain.balancer_quiet_period` counts as the balancer's removal.

**Fix.** Routers now announce the age of their latest client packet, as nodes did. If the other members fell silent within a quiet period of this one, the silence
counts only once one of them has had packets again for half a quiet period, or after 15 s. A site without connections does not wait.

**Still open.** An outage of one member's clients alone looks like its removal, and so does one of over 15 s. A longer limit would hold every member of a site of idle clients for as long.
In both cases the member's inputs are those of a removal: its packets stop, and the others' go on or stop too. Only the balancer knows, and it has no interface that the product could ask.

**Tests.** `outage_of_all_clients_does_not_end_the_wait`, `outage_of_all_clients_does_not_end_the_wait_for_the_balancer` and `known_issue_outage_of_the_clients_ends_the_wait`.
