# KB580: an owner that could send but not receive took the vote, and its standby could not take over

**Found by** a power loss on separate machines: the standby held 38,708 replicas, asked for the vote once, and dropped them.

**Cause.** The witness granted an owner's request at once. An owner that stops receiving finds its standby silent after 25 ms, so it took the vote, never
heard of that, and died. Refusals were not logged, so this cause is inferred from the metrics.
Such an owner also went on sending heartbeats, so its standby never suspected it.

**Fix.** The witness votes for an owner only after that has answered a probe. An owner whose standby is late appends nothing, and a standby counts only new
segments as a sign of life.

**Tests.** `owner_that_stops_receiving_before_it_dies_does_not_waste_the_vote`, and the inbound isolation in `clients_survive_each_kind_of_loss_of_their_owner_within_250_ms`.

**Cost.** One round trip to the witness more after a standby's loss.
