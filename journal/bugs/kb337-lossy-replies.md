# KB337: a target whose direct replies are lossy passed every check

**Found by** a model reviewing the fix of KB1. Earlier builds have it too.

**Symptom.** In `direct` mode, a target lost 50 to 55% of its packets to clients, and none within the site. `drain` exited with 0, and the moved clients stalled for up to 5.1 s in 8 of 8 runs.
One run lost a connection that had an idle timeout of 5 s. At 60 to 70%, the confirmations failed the target.

**Cause.** Loss probes stay inside the site, and one acknowledged packet confirms a client.

**Fix.** The target reports whether each client lost its first full-size packet, unless that client was lossy before. If too many did, confirmed clients are asked again until the rate is known.
It is compared with the other targets, and with the source once connections have returned ([one judge](../target-health.md)). A loss of about 25% is the limit, and a target of 0.1.1 reports none.

**Earlier attempt.** In [this patch](../../experiments/reply-loss.patch) of 116 lines, each connection counts its acknowledged packets and its separate losses, and a report appends the counts.
A client is sampled if it has had at most one loss for 16 packets of the source. It is lossy if two losses on the target precede 10 acknowledged packets. Six lossy clients that are half of the sample fail the target.
The drain does not wait for samples. These are simulated drains to a single target, with 20 requests a second and a routing lag of 500 ms:

| Case | Before | With the patch |
|---|---|---|
| The target loses 50%, 20 clients | 0 of 20 refused, largest stall 1,386 ms | 20 of 20, 335 ms |
| The target loses 40%, 20 clients | 0 of 20 refused | 18 of 20 |
| The target loses 25 to 50%, 200 clients | 0 of 15 refused | 15 of 15 |
| The target loses 50%, 20 clients with 2 requests a second | 0 of 20 refused | 0 of 20: their history on the source is too short |
| A healthy target, 200 clients that always lose 5% | No connection returns, and a drain takes 552 ms | 600 returns in 5 drains, and 768 ms |
| Both nodes lose 40% from the drain's start on, 200 clients | 19 returns in 5 drains, and 1,006 ms | 2,017, and 2,231 ms |

`simulate` passed CI's 14,000 seeds before and after. But `sigterm_uses_a_lossy_node_at_once_if_there_is_no_other` closed all 40 connections instead of none. The patch was not run with earlier releases.
Better thresholds may repair the fifth row. They cannot repair the last: until the clients are back on the source, loss that begins with the drain looks like the target's.

**Test.** `lossy_targets::drain_avoids_a_target_whose_direct_replies_are_lossy`.
