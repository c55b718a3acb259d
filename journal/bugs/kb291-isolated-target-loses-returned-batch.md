# KB291: a target that was cut off for 12 s after READY lost its batch's gateway sessions

**Found by** a model that reviewed the fix of KB238, which caused it. 16 of 200 clients were closed, and `drain` exited with 0.

**Cause.** The connector took the target's silent link for its death, and ended the sessions before the source got the batch back.

**Fix.** Only a link that the target's kernel has closed shortens the wait. A close with unacknowledged bytes does not, because a node that receives nothing closes its link too.

**Test.** The first case of `failures::session_waits_for_a_target_that_may_be_alive`.

**Cost.** KB238 stays open for a target whose whole machine fails.
