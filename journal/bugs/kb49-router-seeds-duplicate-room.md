# Two rooms of one name when the seed was a router

- **Found by** a model testing groups. `site.seeds` named the router. Node 1 restarted while node 2, which held `lobby`, was paused, and created a second `lobby`.
- **Cause.** Two founders of a directory must meet at a seed that remembers both. A router counted as a live seed, but has no roster of the directory.
- **Fix.** A router's heartbeats carry a digest of the nodes that it remembers as neither drained nor dead. A node founds a directory only if that digest, of every live router,
  and that of its own roster, equal the set of live nodes. No timeout is involved. A node with another digest asks for the silent processes, so that `declare-dead` finds them.
- **Rejected.** Not counting routers as seeds: a site whose only seed is a router, which `config check` accepts, could never have a room.
- **Test.** `restarted_node_whose_seed_is_a_router_takes_no_groups_beside_a_paused_node`.
- **Cost.** Two optional heartbeat fields, 10 bytes in a router's heartbeat. If all nodes restart but a router does not, a node that never returns needs `declare-dead`, even if it is no seed.
  A router of `f22cd66` sends no digest, so it protects nothing until it is upgraded.
