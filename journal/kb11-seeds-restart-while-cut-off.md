# Two groups of one name after every seed restarts while cut off

- **Found by** the model that designed the directory, as a limit of G1. **Partly fixed.**
- **Cause.** Members keep nothing on disk, so restarted seeds that hear no other node cannot tell that from a site's first start, and found a second directory.
- **Fix.** Every live router now [passes on its memory](kb49-router-seeds-duplicate-room.md), whether it is a seed or not, and a node in `relay` mode founds nothing until it hears a router.
- **Open.** All seeds restart, are cut off from the nodes that hold groups, and hear either no router in `direct` mode, or only routers that have restarted too. Those members have the inputs of a
  first start, so no rule can separate the two without state that outlives a restart. `RUNTIME_DIRECTORY` could hold it for a restart of the process, but not for a reboot. That was not tried.
- **Tests.** `node_in_relay_mode_founds_no_directory_without_a_router`, and `known_issue_seeds_that_all_restart_while_cut_off_create_a_second_group` for what is open.
- **Cost.** None for clients: without a router, none reaches a node in `relay` mode.
