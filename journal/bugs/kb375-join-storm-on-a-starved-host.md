# KB375 (partly open): a storm of joins can lose clients on a starved host

**Cause.** A joiner that confirmed late was recalled with its whole room, and every member then had to confirm the next node.

**Fix.** A group of over 32 admits a joiner from another node only after its confirmation, so a late one returns alone.

**Test.** `joiners_that_confirm_late_do_not_move_a_large_room` fails without that rule.

**Still open.** With the site and 2,048 clients on half a core, joins fail for over a minute. [The join storm](../join-storm.md#a-late-joiner-moved-the-room) has the runs. No test shows that.
