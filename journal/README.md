# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code of its time;
[the manual](../README.md#documentation) describes the present. [`bugs/`](bugs/) has a record for each numbered bug.

## The handoff

- [Ownership protocol](ownership-protocol.md)
- [Two parties or an arbiter](arbiter-comparison.md)
- [Peer link](peer-link.md)
- [One channel between workers](peer-channel.md)
- [Confirming a handoff](confirmation.md)
- [One judge of targets](target-health.md)
- [Moving open handshakes](moving-handshakes.md)
- [A freeze that does not depend on the connection's size](large-snapshots.md)
- [Snapshot size](snapshot-size.md)
- [Forwarded packets](forwarded-packets.md)
- [A backed-up transmit queue](transmit-queue.md)
- [Secrets in a drained node's memory](secrets-in-memory.md)
- [The cost of new connection IDs after a handoff](id-rotation-cost.md)
- [Moving idle connections](idle-handoffs.md)
- [Finishing an application's calls before a freeze](prepare-freeze.md)
- [Replication's data path](replication-data-path.md)

## Replication

- [Pairs, witnesses and fences](replication-pairs.md)
- [The connector as the standby](connector-as-standby.md)
- [Takeovers in `direct` mode](replication-leases.md)
- [The model checks and their shortcuts](replication-checks.md)
- [Where a takeover's time goes](replication-takeover-time.md)
- [Takeovers on separate machines](replication-on-separate-machines.md)

## The drain

- [Where a drain's time goes](where-the-time-goes.md)
- [One queue of moves](move-queue.md)
- [The pace of a drain](drain-pace.md)
- [The stall of a drain](drain-stall.md)
- [Placement by cost](placement.md)
- [The admin API, and when a drain may start and end](control-plane.md)
- [The structure of the control plane](control-plane-structure.md)
- [Mechanisms that existed more than once](shared-mechanisms.md)
- [Datagrams lost on separate machines](datagram-losses.md)
- [What the fixes since f22cd66 cost the reference drain](cost-of-the-fixes.md)
- [What 0.2.0's changes cost and gain](cost-of-0.2.0.md)
- [What the new control plane and replication cost and gain](cost-of-the-control-plane.md)

## Overload and large sites

- [A site that lost packets for a second never recovered](overload-collapse.md)
- [400 nodes and 6 million connections on separate machines](fleet-runs.md)
- [The registry, and evictions](registry.md)
- [Joining and removal](joining.md)
- [Rooms beside a silent node](directory-lanes.md)
- [Membership under loss](membership-under-loss.md)
- [Handshake storms](handshake-storms.md)
- [Thousands of joins of one room](join-storm.md)
- [Scheduling a worker's time by connection](scheduling.md)
- [Balancing a node's workers by default](worker-balancing.md)
- [400 nodes on one machine](large-sites.md)
- [Costs that grew with the site](site-size-costs.md)
- [Patching 40 machines, and an hour of drains](fleet-rollout.md)
- [Resources that run out](exhausted-resources.md)

## The transport

- [Writing our own QUIC transport](own-transport.md)
- [Congestion control on mobile and Wi-Fi paths](congestion-control.md)
- [When datagrams expire](datagram-expiry.md)
- [Stream buffers and loss recovery that can move](buffers-and-recovery.md)
- [Asking clients for fewer ACKs](ack-frequency.md)
- [A lost Finished after a late answer](lost-finished.md)
- [Connections that outages ended](outages.md)
- [Review of the transport against the RFCs](rfc-review.md)
- [The transport's CPU time and memory](transport-speed.md)

## Routing and packet I/O

- [Connection ID layout](connection-id-layout.md)
- [Replies behind NAT, and checks of the site's links](reply-routing.md)
- [Resetting a crashed node's clients](crash-resets.md)
- [The steady-state data path](data-path.md)
- [Packet I/O](packet-io.md)
- [The fast path](fast-path.md)
- [What stands in the way of less CPU time for a message](cpu-for-a-message.md)
- [Batches without timed waits](wake-ups.md)

## Applications

- [The application API](application-api.md)
- [Asynchronous handlers and the C interface](application-interfaces.md)
- [Groups: rooms that move whole, and one room for each name](groups.md)
- [HTTP/3](http3.md)
- [The gateway's link](gateway-link.md)
- [The gateway's speed](gateway-speed.md)

## Operations

- [What a rollout checks, and what stops it](rollout.md)
- [Zones, and draining routers](zones.md)
- [Upgrading a node in place](in-place-upgrade.md)
- [Upgrading a connector](connector-handover.md)
- [Safe defaults for the units and for Kubernetes](deployment-safety.md)
- [Defaults that could lose connections](safe-defaults.md)

## Tests and measurements

- [Deterministic simulation](simulation.md)
- [Fault campaign on real processes](fault-campaign.md)
- [The independent check](independent-check.md)
- [The interoperability suite](interop-suite.md)
- [Tests that failed by chance](ci-stability.md)
- [The load generator](load-generator.md)
- [The baseline](baseline.md)
- [Evidence of release 8a0f9d9](evidence-of-8a0f9d9.md)
- [Figures up to `f22cd66`](evidence-of-f22cd66.md)
- [The measurements of 0.2.0](measurements-of-0.2.0.md)
