# KB96: two long pauses made an upgrade abort its own node

**Found by** a model following up leads.

**Symptom.** After two pauses of 16 s, the new process dropped its new node with the connections, and exited with 0.

**Cause.** Calls to the process's own nodes had a timeout of 15 s, with the same error as for a stopped node.

**Fix.** Those calls have no timeout: the control thread answers each within 10 s of its own time, and the channel closes if it ends. A node counts as stopped only if its thread has ended.

**Tests.** `upgrade::failures::upgrade_ends_after_a_pause_that_outlasts_the_admin_timeout`. Two threads race after the pause, so it failed in only 1 of 4 runs without the fix.

**Cost.** None.
