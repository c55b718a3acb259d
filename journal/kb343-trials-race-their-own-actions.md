# KB343 (open): three fault trials can race their own actions

**Found by** one run of all 381 `chaos` variants, nine at a time, and one of `tests/audit/run BINARY full 7`. CI runs none of these cases.

**`connector-handover-killed --seed 11`** kills the new connector once the old one has sent its state, and expects the old one to serve. The step blocks only a worker's thread.
On busy cores, the old process logged that it had handed over, and the new one never served. So the kill apparently hit the only process with the state, which ends the sessions as documented. Two runs on less busy cores passed.

**The audit's `maintenance` plan** began a drain of node 1 while a `rebalance` of 1.9 s was still running. The transfer to that node was rightly refused, and the audit counted the exit status as a violation.

**The audit's `gateway` run** ended 5.4 s after a crash. The connector resets a dead node's backend sockets after 5.5 s, so 76 were still open, and each counted as a violation.

**Not fixed.** No trial is changed, and no test shows the races.
