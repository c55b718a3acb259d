# A second copy deleted the first one's data

- **Found by** three models, testing handoffs, groups and deployment. Members of a recalled group ran on with an empty state, and a RELEASE lost a joining connection. `lost` stayed 0.
- **Cause.** A connection runs during its copy, so a repeated directed move started a second one. Its end removed the first one's record, which also held the frozen pages.
  `0da3f49` stopped a repeated directed move, but a drain beside a directed move still started a second copy.
- **Fix.** Every plan, of a drain or directed, passes one check when it gets credit, and waits while its connection has a copy. A copy is bound to a connection only within the call that freezes it,
  so a member that has just left its group keeps no part of it. The saved pages now travel with the frozen connection: without a base they are sent whole, so no path encodes an empty state.
  A patch without its base was already refused before READY. A connection that its source's application refuses to restore after a RELEASE now counts as lost.
- **A regression on the way.** Once each member had to confirm its target, an outage of 250 ms just after a join recalled the joiner, and with it the whole room. A joiner now gets 700 ms,
  so one that the group's node cannot reach stalls for that long. `short_outage_after_a_join_moves_no_room_to_the_joiners_node` shows it.
- **Tests.** `repeated_directed_moves_and_a_drain_share_one_copy`, `drain_starts_no_second_copy_of_a_joining_connection`, `connection_that_its_source_cannot_restore_is_counted_as_lost`
  and `large_connection_joins_after_its_first_move_is_released`. We found no test in which the former member's part caused more than a refusal.
- **Cost.** One more clock reading for each frozen connection. Not measured.
