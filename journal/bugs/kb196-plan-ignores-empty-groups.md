# KB196: a drain's plan ignored groups without members

**Found by** a model checking clients' histories.

**Symptom.** A node had five groups with timers and no connection, and its peer failed `check_dependency`. `--dry-run` exited with 0, and `drain` timed out instead of being refused.
`--on-timeout close` ended the groups, and exited with 0 and no loss.

**Cause.** The plan compared only connections with free slots. Without a reason, the drain neither used an incomplete target nor asked for reserves. Nothing counted an ended group.

**Fix.** A running group needs a target in the plan. A group without members that the deadline ends counts in `lost_groups`.

**Test.** `losses::group_without_members_or_a_target_refuses_a_drain_and_is_lost_in_a_shutdown`.

**Cost.** A drain without a target is refused even if the group's timer would have ended it in time.
