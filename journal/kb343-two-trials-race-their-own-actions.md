# KB343 (open): two fault trials can race their own actions

**Found by** one run of all 381 `chaos` variants, nine at a time, and one of `tests/audit/run BINARY full 7`. CI runs neither case.

**`connector-handover-killed --seed 11`** kills the new connector once the old one has sent its state, and expects the old one to serve. The step blocks only a worker's thread.
On busy cores, the old process logged that it had handed over, and the new one never served. So the kill apparently hit the only process with the state, which ends the sessions as documented.

**The audit's `maintenance` plan** began a drain of node 1 while a `rebalance` of 1.9 s was still running. The transfer to that node was rightly refused, and the audit counted the exit status as a violation.

**Not fixed.** Neither trial is changed, and no test shows the races.
