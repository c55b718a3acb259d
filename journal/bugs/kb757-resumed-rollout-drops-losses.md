# KB757: a resumed rollout dropped the losses of its interrupted drain

**Symptom.** A target restarted during a drain whose rollout had been killed. The resumed rollout reported `unrecovered: 0` instead of 1, in one run of the test below.

**Cause.** A target counts as having survived if its uptime exceeds the time since the drain began. The resumed rollout took the drain to have just ended, so a late enough resumption made the new process look old.

**Fix.** The losses of an interrupted drain always stay in the report.

**Test.** `resumed_rollout_reports_the_losses_of_the_drain_that_it_had_started`, which now waits a second before it resumes.
