# KB430: an outage of 1 s left a site overloaded for good

**Symptom.** With 30% of spare packet rate, the site stayed at 2 to 4 times its usual datagrams, and lost up to 13% of its clients.

**Cause.** Each retransmission of a client cost a datagram, and false failure verdicts added forwards and lookups.

**Fix.** Packing under loss, and one budget for recovery traffic ([the design](../overload-collapse.md)).

**Tests.** `stability::` in the simulator, and `congestion::` in `routing`.
