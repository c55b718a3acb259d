# KB490: connections that left a target before their confirmation were not counted

**Found by** a model running the regression scripts on busy cores.

**Symptom.** A target was upgraded in place during a drain, and then killed. `unrecovered` was 320 to 520 lower than the clients' losses, also with 0.1.1.

**Cause**, found by reading. A connection that the target passed on before its client had answered was reported as absent, and left every count. The successor so inherited too few.

**Fix.** `ArrivalStats::departed_count` keeps them. An unconfirmed connection that moves on later is still not counted, because its report equals that of one that has ended.

**Not shown.** No test covers it. The script that found it counted exactly in one run afterwards, and its runs on starved cores did not reach the fault.
