# KB16 (open): a connection that tries a target whose replies are dropped stalls over 300 ms

**Found by** a model running fault trials.

**Symptom.** On a target that other clients confirm, such a client stalls 400 ms and a round trip, and about 1 s without its source.

**Cause.** Only the client's silence shows the fault, and a shorter wait recalls clients in an ordinary radio outage.

**Not fixed.** A test before COMMIT makes the target a second sender ([confirmation](../confirmation.md)).

**Rejected attempt.** A client that goes on sending was made overdue after 2 probe timeouts and 150 ms, as on an unconfirmed target. Six simulated drains gave each range:

| Case | Now | With the shorter wait |
|---|---|---|
| Stall with round trips up to 40 ms | 460 to 758 ms | 189 to 278 ms |
| Stall with a round trip of 80 ms | 834 to 846 ms | 434 to 478 ms |
| Recalls from healthy targets, when 30 of 100 clients lose one direction for 300 ms | 0 to 3 | 11 to 30 |

It keeps the bound only for near clients that send, and makes a short outage recall connections, and their groups, from a healthy target.

**Test.** `client_paths::known_issue_client_that_a_confirmed_target_cannot_reach_stalls_beyond_the_bound`.
