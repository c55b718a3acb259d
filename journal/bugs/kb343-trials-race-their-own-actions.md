# KB343: three fault trials could race their own actions

**Found by** one run of all 381 `chaos` variants, nine at a time, and one of `tests/audit/run BINARY full 7`. A model repeating CI's tests reproduced each.
In all three the trial was wrong. No check, seed or planned time is changed.

| Trial | Symptom and cause | Fix |
|---|---|---|
| `connector-handover-killed --seed 11` | It kills the new connector once the old one has sent its state, and expects the old one to serve. That step blocks only a worker of the old process. On busy cores the new one claimed the token first, so the kill hit the only process with the sessions | A second failpoint holds the new process before its claim, until the kill |
| The audit's `maintenance` plan | A drain of node 1 began while a `rebalance` of 1.9 s was running. The transfer to that node was rightly refused, which counted as a violation | A file lock makes drains and link faults wait for a running `rebalance`, canary drain or `cordon` |
| The audit's `gateway` run | It ended 5.4 s after a crash. The connector resets a dead node's backend sockets after 5.5 s, so 76 were still open, and each counted as a violation | The backend runs until its sockets have ended, for at most the clients' 15 s after the run. A socket that is open then is still a violation |

**Tests.** Those trials. The audit's two races were forced with temporary plans:

| Plan | Failed before | Failed after |
|---|---|---|
| A drain 0.15 s after the start of a `rebalance` | 1 of 2 | 0 of 2 |
| A crash 2 s before the end of a gateway run | 2 of 2 | 0 of 2 |

The connector's race was not forced. On overloaded cores it broke P1 in 1 of 16 trials before, and in 0 of 16 after. Three and four of those trials failed P5 there. At a lower load, 30 of 30 passed with the fix.

**Cost.** A gateway run with a late crash takes up to 5.5 s longer. The lock works only between members that share the run's directory, so `maintenance` can still race on separate machines.
