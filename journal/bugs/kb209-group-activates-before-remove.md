# KB209: a group's move between workers called `activate` before `remove`

**Found by** a model testing clients and applications.

**Symptom.** An application with one table for its process lost up to 57 of 60 moved connections from it.

**Cause.** A group flushes COMMIT before it drops its other members, to shorten the freeze. The fix of KB144 had missed that second flush.

**Fix.** It happens only if the target is another node.

**Test.** `rooms::room_is_removed_from_its_worker_before_another_of_that_node_gets_commit`.

**Cost.** A group's move within a node freezes for as long as `remove` takes, too.
