# KB108: a router's new process ignored SIGTERM while the old one left

**Found by** a model testing deployment.

**Symptom.** It was still ready 15 s later.

**Cause.** Each router of the process registered a flag of its own, and the new one's came after the signal.

**Fix.** The process has one flag.

**Tests.** `upgrade::routers::new_router_exits_after_a_sigterm_that_arrives_while_the_old_one_leaves`.

**Cost.** None.
