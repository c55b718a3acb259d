# KB545: reinstalled seeds that are cut off create a second registry

**Found by** reasoning about what remains of [KB11](kb11-seeds-restart-while-cut-off.md). **Open.**

**Cause.** A machine that is installed again from the files of `init` has the inputs of a site's first start. A volume's snapshot also keeps the inode and the birth time by
which a member recognizes a restored file. If all seeds, or most voters, return that way while cut off, they run a registry and a directory of their own.

**What a fix needs.** State outside the machines, such as a command that an operator runs once for each new site.

`join` leaves that state, so a node that it has installed never creates a registry (`joined_nodes_that_reach_only_each_other_create_no_second_registry`). For the files of `init`,
an expiry of their right to create one was rejected: a site that first starts after it would need a command, and so would a site of 0.1.1 that restarts as a whole.

**Test.** `two_registries_become_one_when_they_meet` shows the second registry, and its end.
