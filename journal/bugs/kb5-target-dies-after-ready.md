# KB5: a target that dies after READY takes its batch (fixed only with replication)

**Found by** the design of the protocol, which lists it as a limit.

**Why no fix is possible without it.** After the source has sent COMMIT, consider two runs. In one, COMMIT is lost and the target dies. In the other, the target activates, sends a packet or
reads client data, and dies before any message of it reaches a member. The source sees the same in both, so it acts the same. Resuming in the second repeats packet numbers under the same
keys (P2), and delivers the client's bytes twice (P1). If the target is only cut off, there are also two senders (P3). A further acknowledgment before the activation only moves the doubt to
that message, and so does [an arbiter](../arbiter-comparison.md). Skipping packet numbers would keep P2, but not P1.

**What holds.** In the simulator, the checker excuses such a loss only for a connection that was committed to the failed target. `target_that_dies_after_ready_takes_only_that_batch` uses that
rule, and `target_that_dies_before_ready_leaves_connections_on_the_source` covers the earlier steps.

**Test.** `known_issue_target_that_dies_after_ready_takes_its_batch`, which is expected to fail.

**With replication** the target sends nothing before its standby knows of the activation, so the standby can tell the two runs apart. See
[the pairs](../replication-pairs.md#handoffs), and `no_kill_at_any_step_of_a_drain_loses_a_connection`.
