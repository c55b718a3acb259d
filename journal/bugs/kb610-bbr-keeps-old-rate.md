# KB610: BBR kept its old rate after the path slowed down

**Symptom.** When a link fell from 50 to 1 Mbit/s behind a queue of 1 s, a download lost two thirds of its packets for 12 s, and its stream
hardly advanced. Its client's datagrams waited 0.4 to 1 s for over 30 s. CUBIC in 0.1.1 recovered in about 4 s.

**Cause.** The maximum bandwidth expires after two probing cycles, which count round trips, and the queue makes each of those 25 times longer. PROBE_RTT's
window came from the old bandwidth, so it did not drain the queue, and the minimum RTT then included it. Only a fall to a third had been measured.

**Fix.** A round with a standing queue that delivers under half of the estimate also advances the filter. See [congestion-control.md](../congestion-control.md) for its cost.
After that fall the queue now drains in 5 s of virtual time. With real processes the stream still stalls for 5 to 6 s, and for up to 11 s across three drains.

**Test.** `bbr_drains_a_deep_queue_after_the_rate_falls`.
