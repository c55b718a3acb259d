# KB144: a move between workers called `activate` before `remove`

**Found by** a model testing clients and applications.

**Symptom.** With states of 64 KiB, 5 to 7% of balancing moves were reversed. An application with one table for its process lost live
connections from it.

**Cause.** For a large snapshot, COMMIT was flushed before the application's `remove`, to shorten the freeze.

**Fix.** That early flush happens only if the target is another node. It covers joins between workers too.

**Test.** `faults::commit_to_a_worker_of_the_same_node_leaves_after_the_removal`.

**Cost.** A large move within a node freezes for as long as `remove` takes, too.
