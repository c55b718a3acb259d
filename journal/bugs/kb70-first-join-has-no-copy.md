# A node's first join to another node had no copy

- **Found by** a model testing deployment. A connection with 4 MiB of state froze for 210 ms in its first attempt.
- **Cause.** Only a CREDIT shows that a target takes copies, and a directed plan was sized before its first one.
- **Fix.** In `0da3f49`: the plan is sized again when its credit arrives. Joins, recalls and the other directed moves share that code.
- **Test.** `large_connection_joins_after_its_first_move_is_released`, whose application panics if it is saved without a copy.
- **Cost.** None.
