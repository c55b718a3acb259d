# KB15: gateway drains stall 303 to 435 ms (open)

**Found by** a model measuring gateway drains at the reference rate, with the default threads.

**Cause, as far as it is known.** The nodes' and the connector's threads compete for cores while connections move ([timeline](../gateway-speed.md#a-timeline-of-the-drain)). A target measures only its own
workers, so it grants credit for CPU time that the connector then takes.

**Attempts.** [Fewer wake-ups and a slower pace](../gateway-speed.md#change-5-fewer-wake-ups-and-writes-and-a-slower-pace) lowered the stall on that benchmark, which needs 29 cores and was not repeated here.
In six simulated sites, with a gateway at 65% to over 100% or with half of a core, no drain took a client over 300 ms that stayed within it without one.

Sixty real nodes on 2 cores do show the kind: a rollout of 12 at a time, restarts included, raised the largest stall of clients at 20 Hz from 180 to 1,187 ms.

**Test.** `known_issue_gateway_drain_stalls_clients_when_other_threads_take_the_targets_core`. The simulator has no scheduler, so the test itself takes 80% of the target's core for 700 ms once
connections arrive. It shows that the recall then comes too late, at a stall of about 570 ms, while neither the drain nor that contention alone exceeds 300 ms. It does not show that a real connector takes that much.
