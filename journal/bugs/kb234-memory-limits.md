# KB234: placement ignores some memory limits (fixed)

**Found by** a model reading the code. It was not reproduced with a real control group.

**Symptom.** A drain could fill a target until the kernel throttled or killed it.

**Cause.** A node read only `memory.max` of version 2, and counted only anonymous memory against it.

**Fix.** It takes the least of `memory.max`, `memory.high` and version 1's `memory.limit_in_bytes`, and also counts shared memory, which the kernel cannot reclaim without swap.

**Tests.** `available_memory_is_within_each_kind_of_limit` and `groups_include_the_memory_controller_of_version_1`.

**Cost.** A drain to a node near such a limit is refused. The time for the further reads, four times a second, is not measured.
