# KB195: a joiner's outage moved its room to an unfit node

**Found by** a model testing groups.

**Symptom.** A client joined a room of 20 and received nothing for 1.5 s. The whole room moved to its former node, which was cordoned and
failed `check_dependency`.

**Cause.** A source asks for an unconfirmed connection back, a member moves only with its group, and a return skips the checks of a target.

**Fix.** A group knows which members have joined since its arrival. Such a member is returned only if its source is not cordoned and passes
the checks of a join's target. The rule is on the group's node, so it needs no new message.

**Test.** `room_joins::outage_of_a_joiner_moves_no_room_to_its_cordoned_node`.

**Cost.** If the group's node really cannot reach that client, the client waits for that node's own check, which takes up to 2 s.
