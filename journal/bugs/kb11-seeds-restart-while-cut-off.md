# Two groups of one name after every seed restarts while cut off

- **Found by** the model that designed the directory, as a limit of G1. **Fixed, unless the seeds also lose their disks.**
- **Cause.** Members kept nothing on disk, so restarted seeds that heard no other node could not tell that from a site's first start, and founded a second directory.
- **First attempt.** Every live router [passes on its memory](kb49-router-seeds-duplicate-room.md), and a node in `relay` mode founds nothing until it hears a router.
  That left sites without a router, and routers that restart with the seeds.
- **Fix.** A node that uses groups writes the server IDs of the live and the silent nodes to a file. Its next process founds no directory, and confirms no other
  founder's roster, until each of those is live or declared dead. The second rule is needed because only one seed's file may be current.
  A process that enrolls through a running directory drops the old list. `declare-dead` now goes to every node, because no member can pass on a bare server ID.
- **Rejected.** Loading the old list into the directory's roster. A node that was off for weeks would spread processes whose departure the site has
  forgotten, and block every join.
- **No fix is possible** for seeds that return cut off with empty disks: their inputs equal those of a first start, in which they must found a directory.
  `known_issue_seeds_that_all_restart_while_cut_off_create_a_second_group` shows it.
- **Tests.** `only_seed_that_restarts_with_the_router_takes_no_groups_beside_a_paused_node`, `one_restarted_seed_that_remembers_a_cut_off_node_prevents_a_second_group`
  and `node_in_relay_mode_founds_no_directory_without_a_router`.
- **Cost.** One small file, written when a node joins or drains. If all nodes stop and one never returns, joins fail until `declare-dead` names it.

**Since [the registry](../registry.md).** A seed whose file was restored or deleted founds nothing until it has caught up, or until `recover-registry`
(`seed_with_a_restored_file_takes_no_groups_until_the_registry_is_recovered`). The list of nodes is no longer written. [KB545](kb545-reinstalled-seeds.md) remains.
