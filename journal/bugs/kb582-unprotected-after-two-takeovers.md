# KB582: two takeovers within a minute left a connection unprotected

**Found by** a run on six machines. A pause moved 18,715 connections from node 2 to node 3, and an isolation moved them on about 15 s later.
They stayed unprotected for more than 40 s. In the audit, a third failure then lost 418 connections.

**Cause.** A count of takeovers stood in for the question whether the client had repeated the input that may have crashed the owner. The fixed probation of
500 ms could end before a distant client had, so the count had to be low.

**Fix.** The probation ends on evidence: three round trips after the client has acknowledged a packet of the successor, or twelve while a stream has a gap.
A silent client ends one probation, but not two in a row. A token bucket of six takeovers, and one more in 10 s, remains for crashes that no input repeats,
such as a timer's. A standby that never answered an invitation no longer doubles its backoff, which had left a site of two nodes unprotected.

**Rejected.** Forgetting the takeovers of owners that resign would not have covered three power losses. Naming the connection whose callback crashed needs a
message before each batch of callbacks, or a signal handler.

**Tests.** `connections_survive_six_takeovers_within_eight_seconds`, which also covers KB567 with rooms, and `input_that_crashes_its_owner_crashes_only_one_successor`,
at round trips of 10 to 900 ms. Its first version found that the retransmitted byte itself leaves a gap, which had counted as silence.
