# KB228: the limit of connections in doubt counted a group as one

**Found by** a model reading the scheduler.

**Symptom.** In the ownership crate's test network, a drain of groups of 10 had 800 connections frozen for one near target, where the limit is 128.
All of them would die with that target.

**Cause.** Plans and batches counted their entries.

**Fix.** They count each group's members, also against the window of unconfirmed connections. A worker's last group can exceed its share of the limit, or a large one could never move.

**Test.** `copies::members_of_groups_count_against_the_limit_of_connections_in_doubt`.

**Cost.** Fewer groups move at once. While a group that fills a worker's share is copied, that worker sends nothing else to its target. Not measured.
