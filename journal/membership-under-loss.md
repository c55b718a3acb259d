# Membership under loss

A site of 400 nodes and 80 routers collapsed after a little packet loss, and each node's heartbeats grew from 94 to 461 kB a second. Every reaction to a
missing heartbeat sent more: probes, suspicions to all members, member lists, whole feeds, and twelve MTU probes at each tick. Routers dropped live nodes,
and hashed their packets to others, which forwarded them.

## Figures

The membership crate's `large_site_sends_little_with_and_without_loss` with `QUIC_HANDOFF_NODE_COUNT=400`: virtual time, 80 routers, an MTU of 9,000, one seed.
Before is `d26e34c4` with phases of 10 s, and after has phases of 5 s. Rates are for each second.

| Network | A node's datagrams | Its kB | A router's datagrams | Its kB | Live nodes missing at routers | Members with a false MTU |
|---|---|---|---|---|---|---|
| Idle | 174 → 71 | 55 → 14.3 | 489 → 171 | 84 → 23 | 0 → 0 | 0 → 0 |
| 10% loss | 228 → 80 | 75 → 13 | 633 → 198 | 113 → 23 | 0 → 0 | 10 → 0 |
| 30% loss | 668 → 107 | 173 → 17 | 1,405 → 248 | 238 → 29 | 0.25% → 0 | 177 → 0 |
| 60% loss | 1,950 → 111 | 450 → 18 | 2,857 → 270 | 846 → 34 | 10% → 0.004% | 421 → 0 |
| An outage of 1 s | 339 → 85 | 88 → 13 | 797 → 207 | 191 → 36 | 2% → 0 | 403 → 0 |

When a router and then 40 nodes die, nodes avoid the router after 270 ms (before: 213), routers drop the nodes after 822 ms (779), and nodes after 1,117 ms (1,075).
The ticks' phases differ between the runs, which accounts for up to 100 ms.

## What changed

| Change | Its gain |
|---|---|
| Fewer heartbeats above 64 members, and 4 kB a second of MTU probes | Idle: 174 to 71 datagrams, 55 to 16.8 kB |
| Nine of ten heartbeats to a monitored peer omit the announcement | Idle: 16.8 to 14.3 kB |
| Each step of the failure detector lasts until the measured loss explains the silence with 3%. Probes and broadcasts have budgets. A member that hears nobody suspects its own link. MTU probes escalate only after a small one is answered | The rows with loss. They were measured only together |

The loss is the share of heartbeats that follow a gap in the sequence numbers, or come two ticks late. One pause or repaired link gives one such heartbeat, which is ignored.

## What it costs

- A router notices its own cut link to one node after up to 4.6 s with 80 routers, instead of 1.6 s, and a node's view of a distant node's load is up to 24 s old instead of 12 s (calculated).
- At 20% loss, routers dropped a dead node after 1.2 s in a site of 4 nodes and 2.2 s in one of 60, instead of 0.6 and 0.7 s.

## Failures and wrong guesses

- With one neighbour on each side, a node whose two neighbours and publisher had died stayed in the tables beyond 1.3 s. The first guess was a loss estimate that had not decayed.
  A suspicion now also names the next node on the ring.
- A warning that was skipped under congestion at its one tick was never logged. It now only comes later.
- A quarter of the idle CPU time is not reached. 100 idle nodes and 20 routers on three shared cores used 2.19, 1.67 and 2.34 cores before, and 1.30, 1.30 and 1.23
  after, alternately, while the host took 0.04 to 1.35 of the machine's 32. The profile of an idle node is flat, at about 80 µs for each wake-up with a cold cache, so only fewer datagrams help.
  Reading the socket only at ticks would do that, but would delay every acknowledgment of a state.
- **A small site saves nothing.** 20 idle nodes and 4 routers used 0.50 cores on both `0e361c63` and `4c6ebf5e`, in one run each on a busy host. No stray timer is to blame. The control threads
  have 83% of that time, at 140 wake-ups a second on a node and 230 on a router, as before. Reading the machine's memory and quotas four times a second has 13%, and the workers have 4%.

## The router

| Change | Its gain |
|---|---|
| A backlog is read for up to 4 ms before the records are sent | 1.8 to 7.5 packets for each datagram with 400 nodes (`backlog_of_a_large_site_is_sent_in_full_datagrams`) |
| A 16-bit fingerprint for each client spares the write to `RecentClients` | That write and its caller: 5.1% to 2.5% of the samples, at 7,500 connections in `relay` mode, one run each |
| A copy is sent at most three times | It had circulated for as long as some node was overdue |
