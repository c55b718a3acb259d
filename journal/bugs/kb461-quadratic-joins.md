# KB461: a burst of joins or leaves took quadratic time

**Symptom.** 2,048 joins of one room stalled it for over a second.

**Cause.** Each join and leave wrote to every member, and each answer of the directory visited every join of the name.

**Fix.** Batches of events, and an index of the joins that wait for an answer: see [the design](../join-storm.md).

**Test.** `join_refusal_and_leave_visit_a_constant_number_of_members`.
