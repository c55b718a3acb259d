# KB219: beside a silent node, a drain could not take a room back

**Found by** a model that checked clients' histories.

**Symptom.** A third node was paused, and the target dropped its IPv6 replies. All 20 IPv6 members of four mixed rooms timed out, although their source lived.

**Cause.** The source left the directory's roster when it announced `drained`, which it did once one client had confirmed each target. No process can
enroll while a member is silent, so it refused every later recall as `not_enrolled`.

**Fix.** A drained node stays on the roster until every other condition for a safe stop holds. A shutdown leaves it 1 s before its deadline at the latest.
Waiting for all confirmations before `drained` would not have been enough, because the last path check and the balancer check follow that announcement.

**Tests.** `room_recalls::room_with_an_unreached_member_comes_back_beside_a_silent_node` and
`confirmed_rooms_come_back_beside_a_silent_node_if_the_last_path_check_fails` in the simulator.

**Cost.** A drain with groups ends one round trip to the other nodes later (not measured). An empty node that loses power before it is safe to stop
is a silent member, and needs `declare-dead`.
