# KB94: `--on-timeout close` overstated `closed`, and its dry run hid the closes

**Found by** a model testing the operator's commands.

**Symptom.** A drain reported 139 moved and 331 closed of 400. A dry run without any target said that 400 connections would move.

**Cause.** `closed` was the number of connections at the deadline, with the batches in flight. The dry run printed the node's count, not the targets' shares.

**Fix.** Workers count the connections that they close. The dry run says how many would be closed, and how many would move.

**Tests.** `shutdown::connections_that_move_after_the_deadline_do_not_count_as_closed` and `dry_run_says_that_connections_without_a_target_would_be_closed`.

**Cost.** None.
