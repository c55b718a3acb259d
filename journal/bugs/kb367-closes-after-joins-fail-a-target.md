# KB367: two clients with a protocol error after their joins made a drain reject a healthy target

**Found by** a model reviewing the fixes of drains. `f22cd66` has it too.

**Symptom.** At the start of a drain, clients sent two JOINs in one write, and the room's node rightly closed them. The drain recalled up to 83 connections from that node, and exited with 6. Nothing else was lost.

**Cause.** The first JOIN moved the connection with the second unread. The target closed it before any packet of the client, which counts as the target's fault.

**Fix.** Such a close counts only for the drain's own moves.

**Test.** `close_after_a_join_does_not_count_against_a_target`.

**Cost.** A drain does not count the joining clients that a faulty target closes on arrival.
