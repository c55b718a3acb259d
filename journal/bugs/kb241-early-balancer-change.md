# KB241: the balancer check missed clients that were cut off before they confirmed

**Found by** a model recording clients' requests.

**Symptom.** Behind ECMP, one of two peers had a blocked service port, and the balancer left the source 0.3 s after `/ready` had failed. `drain` exited
with 0, and 53 of 100 clients timed out. With a balancer that left 1.5 s later, the drain was refused and lost none.

**Cause.** The check sampled only confirmed clients. Those that the balancer had already cut off were `unconfirmed`, so the sample consisted of survivors.
Two more gaps were of the same kind: a sample of closed connections passed, and so did one blocked node among four or more.

**Fix.** Heartbeats say for how long a node's service address has been idle. Clients that fall silent during the drain refuse it if a serving node
gets nothing from the balancer ([the rule](../../docs/targets.md#balancers)). That is checked while connections move too. Closed connections in the sample are replaced.

**Rejected.** Counting every client that falls silent would refuse a healthy site's drain during its clients' outage.

**Result.** With round trips of 50, 200, 850 and 1,600 ms the drain was refused after 1.3 to 7.8 s, named the blocked node, and lost no client. A healthy site drained
when all clients vanished before the drain, and when half or all did so just after its start.

**Tests.** `client_paths::clients_that_the_balancer_cuts_off_before_they_confirm_fail_its_check`, and the simulator's `balancer_check`.

**Cost.** One optional heartbeat field. Behind a balancer, a drain visits each connection once more at its start, which is not measured.
If the balancer has used only the source, and all clients vanish just after the drain's start, the drain is refused: no node can tell that from blocked peers.
The fix caused [KB279](kb279-vanished-idle-clients-refuse-drain.md).
