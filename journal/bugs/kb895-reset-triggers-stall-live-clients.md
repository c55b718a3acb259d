# KB895: reset triggers stalled a restarted node's new clients

**Found by** the audit's `compact` load in `direct` mode, with seed 8951. A node with 35,000 connections on one worker crashed and restarted. 8 s later its live clients stalled for 650 ms.

**Cause.** A router sent all triggers within 64 ms, whatever their number, and did so three times. That worker answers 45,000 a second.

**Fix.** A router's worker sends at most 20,000 a second. The two repetitions take 2 s each, which also bounds their rate with many routers.

**Cost.** The first search takes longer once a router's worker has over 1,280 of the dead node's clients.

**Test.** `triggers_are_paced_and_their_repetitions_are_slower`.
