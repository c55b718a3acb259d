# KB28, second half: a target's credit recognized an upgrade by server ID alone

**Found by** a model reading the code.

**Symptom.** None was observed. A target would have ignored its load for any source whose ID differed from its own by 32768, even on another
machine or with more workers, while the source's controller applied the load limit.

**Cause.** The worker and the controller each had a rule of their own.

**Fix.** Both ask `MemberTable::is_replacement`, which compares the IDs, the addresses and the numbers of workers.

**Tests.** The routing crate's `table` tests of `is_replacement`.

**Cost.** None.
