# KB38: a target that got no client packets was never failed

**Found by** a model testing the operator's commands.

**Symptom.** With a firewall in front of a target's tunnel ports, all 200 clients timed out and `drain` exited with 0. An upgrade to more workers
than the firewall passed lost half of the node's connections.

**Cause.** Nothing tested those ports. The target's first packet replaced the client's IDs, so a recalled client still sent to the target. The source's
own rotation waited for acknowledgments that went there too. The client seemed silent, and moved again.

**Fix.** The [path checks](kb37-target-without-a-router.md) keep such a target from getting connections, and fail one that is blocked later. A connection that
comes back from a target without a fresh check gets new IDs at once. The source stays `draining` for up to 5 s for unconfirmed clients, since routers
would hash its IDs to the blocked node.

**Failed attempts.** Announcing `drained` as soon as the recalled connections had moved again lost 2 to 6 of 60: quinn answers only at its next
probe timeout. Forcing the rotation for every recalled client worked, but departs from the RFC for each client in an outage.

**Tests.** `client_paths::target_with_a_blocked_tunnel_port_gets_no_connection`, `other_targets_take_the_share_of_one_with_a_blocked_tunnel`,
`connections_work_again_after_their_targets_tunnel_is_blocked_during_the_drain`, and the transport's `recall_replaces_unacknowledged_ids_once`.

**Cost.** The forced rotation departs from a SHOULD NOT of RFC 9000 §5.1.2. Clients of a target that is blocked during a drain stall for 2 s and their own backoff.
