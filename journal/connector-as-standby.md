# The connector as the standby

A gateway's connector already has each stream byte. As the standby it would need no second copy, and no reply would wait for a commit.

**The general standby stays.** The connector would save 35 to 40% of replication's CPU time, only for the gateway, and with a second takeover protocol.

## The prototype

[`experiments/connector-standby`](../experiments/connector-standby) has its steady state only. The log has bases and packet number reservations, and neither
a client's packets nor the link's frames wait for stream bytes. That log still goes to a peer node, with the pair's heartbeats. The connector neither stores it nor keeps the
backend's bytes until the client has them, so the prototype cannot take over.

Four nodes of two workers ran the reference workload on the first node. The runs alternated, without LTO, on 16 vCPUs of a machine that was compiling. Under 0.11 cores
were stolen. The generator's lag was 4 to 9 ms at p99.9, which hides small differences in the delay.

| connections | standby | CPU of all nodes, µs a reply | delay p50, ms | delay p99.9, ms |
|---|---|---|---|---|
| 2,000 | none | 22.6, 24.3, 21.4 | 5.3, 4.6, 4.2 | 19, 19, 14 |
| | connector | 32.3, 36.8, 35.6 | 5.5, 5.1, 4.8 | 21, 15, 22 |
| | general | 40.2, 42.6, 44.7 | 5.4, 5.7, 5.6 | 20, 20, 19 |
| 5,000 | none | 15.6, 16.1 | 7.5, 8.0 | 23, 30 |
| | connector | 22.0, 22.1 | 9.7, 12.9 | 63, 80 |
| | general | 26.1, 25.3 | 50, 39 | 140, 116 |

At 5,000 the general standby overloads the source: two further runs ended because it refused handshakes. So the prototype has more capacity.
Most of its own cost does not depend on the traffic. With one client, the four nodes used 0.36 cores without replication, 1.06 with the prototype and 1.20 with the general standby.

Either design attaches every session again after a takeover. With the general standby, 15,000 sessions at a quarter of the reference rates lost nothing in three kills.
The delay was 358, 651 and 631 ms at p99.9, with a generator's lag of 43 to 56 ms. A connector would also have to send each session's state, from one process.
