# KB12: the load generator counted some injected losses as real (fixed for random loss)

**Found by** a model measuring gateway drains.

**Symptom.** With injected loss, a few datagrams were "lost" among thousands of overtaken replies, while every drop counter was 0.

**Cause.** A dropped packet is encrypted, so it accounts only for datagrams after the newest reply. A reply that a later one had overtaken,
and that the link then dropped, counted as a real loss.

**Fix.** While such a reply is outstanding, for up to 2 s after its datagram was due, the link moves each random loss of a received packet to a later packet.
The loss rate and the rule for counting are unchanged, so no real loss is hidden.

**Rejected.** Letting a drop account for overtaken datagrams would hide real losses. Decrypting the dropped packet needs keys that quinn does not expose.

**Tests.** `overtaken_reply_is_expected_until_it_arrives_or_times_out` and `deferred_losses_hit_later_packets`. The saturated runs that showed it were not repeated.

**Cost.** The workload changes: after a reordering, a client has no random downlink loss for up to 2 s, and then a burst. Losses that are still deferred
when the client finishes are never applied.

**Limit.** An overtaken reply that an outage, a rebinding or a rate limit drops still counts as a real loss.
