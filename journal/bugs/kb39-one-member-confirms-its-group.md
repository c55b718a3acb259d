# KB39: one member's acknowledgment confirmed its whole group

**Found by** a model testing groups.

**Symptom.** A target dropped its IPv6 replies. `drain` confirmed all 24 members of six mixed rooms, and the 12 IPv6 members timed out.

**Cause.** The target answered for an unconfirmed member with the best response of its group, so that one slow member would recall no group.

**Fix.** Each member answers for itself, to the source and in the target's own check, and an overdue one brings its group back. A member that had
confirmed the target is not tested on it again. Otherwise each move of a large group would find further members in an outage.

**Tests.** `client_paths::member_that_the_target_cannot_reach_brings_its_room_back`.

**Cost.** A member that sends but acknowledges nothing costs its group two more freezes. One that no target reaches keeps its group on the source. Not measured.
