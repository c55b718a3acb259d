# KB344: an outage of a shared router failed a healthy target

**Found by** a model's one run of `scale::rollout_patches_a_large_site_at_the_reference_rate` on `6ac8c93a`: 400 processes on one machine of 32 cores, which saturates the router.

**Symptom.** The rollout stopped after 56 nodes. It reported three healthy nodes as failed targets ("clients acknowledged none of its packets, but answered this node"), and no loss.

**Reproduced.** The simulator gives that verdict if the only router drops everything from the first freeze on. The drain still ends safe to stop and loses nothing, but any failed target stops a rollout.

| Fault, in `relay` mode | Drains with that verdict |
|---|---|
| One outage of 200 or 250 ms, with 10 clients and three targets | 16 of 16 |
| One of 150 ms | 1 of 8 |
| One of 150 to 250 ms, with a single target | 0 of 24 |
| Repeated outages of 200 to 400 ms, with 40 clients and three targets | 3 of 24 |
| The router pauses or is slow, or all replies to it have up to 65% of random loss or 400 ms of delay | 0 of 264 |

**Cause in the simulator.** The clients of the first batches miss their targets' packets, come back, and answer the source after the outage. They then confirm another target.
That one counts as a control, which replaces the second trial, although it was not tested during the outage. Without the rule for a control, one outage fails no target. Two outages can also fail both trials.

**Only inferred.** The 400 processes also had about 10 clients each, and a saturated router can drop packets in bursts. That run was neither traced nor repeated, so its cause may differ.

**Failed attempts.** Each removes the verdict after one outage. With two outages, each leaves it in 4 of 40 drains, against 33.

| Attempt | Why it was not kept |
|---|---|
| No control replaces the second trial | `confirmed_connections_come_back_from_a_target_that_fails_during_the_drain` loses 26 of 200 connections |
| A control must have been confirmed before the target's first failure | The same |
| [That rule only for a target that no client has confirmed](../../experiments/earlier-control.patch) | That test passes. But of 150 drains of 3 to 60 clients beside a target that drops all replies, 74 name it instead of 89. A rollout would more often go on past a broken node, which is worse than a needless stop |

**Fix.** Another target is a control only if a client that moved there within 50 ms of the failed one got its first packet. While the probes show that no relay works, and for as long again, no client returns.

**Test.** `target_health::outages_of_the_only_router_fail_no_target`.
