# Upgrading a node in place

## Problem

A drain needs another machine, so a site with one node could not be patched. [Upgrades](../docs/upgrades.md) has the result.

## Options

Only the last one was built, so the others have arguments and no numbers.

| option | verdict |
|---|---|
| pass sockets and memory to the new process | a second handoff protocol, with its own proof of P1 to P4 |
| two processes with one server ID and address | routers, heartbeats, peer links and connection IDs all assume one. Every other member would need the new release first |
| alternate between two IDs and port ranges | one drain, but the files, the seeds and `admin.toml` no longer name the running node |
| an interim node, and two ordinary drains | chosen. Each connection freezes twice, and no other member needs to know |

## What went wrong

| finding | change |
|---|---|
| `SO_REUSEPORT` gave a new process a share of the clients' packets before it could route them | its sockets start as send-only, and receive only once it is ready |
| an IPv6 socket still filters by its former peer after a disconnect. 76 of 150 clients were lost behind ECMP | the worker binds a new socket to start receiving |
| on Linux 7.3 a connected socket leaves its `SO_REUSEPORT` group, and the next socket to bind forms a second group with it. Three sockets went from 72, 54 and 74 datagrams to none, and an upgraded router took all the traffic of another on its machine | a socket stops receiving by binding to an unused interface index, which later binds ignore, and sends through a second descriptor. Clearing `SO_REUSEPORT` instead needs `SO_REUSEADDR`, which would let a router bind a port that another server holds |
| a firewall or a wrong key in the new file fails only after connections have moved | both drains are confirmed, and the interim node exits only when it is empty |

## Measurement

`bench --parts upgrade,upgrade-one-node` replaces every process under 15,000 gateway connections. One run each on the
32-core EPYC, which [this load saturates](../docs/performance.md#gateway) even without an upgrade:

| site | time for a node, s | router, s | connector, s | connections lost | datagrams lost | largest stall, ms | without upgrades, ms |
|---|---|---|---|---|---|---|---|
| 4 nodes | 2.3 to 4.1 | 1.6 | 0.4 | 0 | 0 | 264 | 208 |
| 1 node, twice | 5.5, 6.2 | 1.7 | 0.5 | 0 | 3 | 417 | 298 |

Both missed the goal of 50 ms above the run without upgrades. At a tenth of the rate, which saturates nothing, two runs still lost 1 and 3
datagrams, and stalled 89 and 102 ms against 25 and 21. So saturation was not the only cause.

## The lost datagrams

| cause | evidence | change |
|---|---|---|
| a router's send-only socket took datagrams while it was being bound | after that fix, five runs at a tenth of the rate lost none. Other commits lie between those builds | fixed in the router's takeover |
| a key update reaches the target directly, and overtakes packets that wait at the source. After three PTOs their key is gone | with every drop logged, and random threads stopped for up to 250 ms, one upgrade of four had an undecryptable packet. With key updates every 2 s, one drain of ten had 25 | a moved connection keeps its previous key for 600 ms |
| the generator counts an injected loss as real, if a later reply has overtaken that datagram | in saturated runs without a kernel drop, all 4 "lost" datagrams were followed by an injected drop within 6 replies | none. An exact rule must decrypt the dropped packet, and a looser one could hide a loss |

Without injected loss, 8 upgrades and 25 drains with delays of up to 1.3 s lost datagrams once, when a socket overflowed. One earlier drain with
delays of 0.9 s and no logging lost 2, which fits the second cause.

## A stall four seconds later

At a tenth of the rate the largest stall, 79 to 126 ms in three runs, came beside the connector's handover. We first blamed its freeze, and then the
old process's exit. A trace of context switches showed one node worker running for 116 ms, nearly all of it in `madvise` and its TLB shootdowns:
mimalloc was returning the interim node's memory, which it does 4 s after a free, in whichever thread frees next. With a thread for that, two
runs stalled 35 and 30 ms, against 21 and 36 without upgrades.

## Under systemd

`tests/systemd/run` boots Debian 12 with systemd 252. The units needed no change. `init` did: it gave the connector one worker whatever
`--workers` said, which no upgrade can change later, and gave members on one address the same metrics port.

## Faults

`chaos --gateway` ran its 177 trials of node upgrades and connector handovers twice. P1 to P4 and P6 held in all. Four trials of `node-upgrade-paused`
in the first campaign and one in the second broke P5, with stalls of 332 to 467 ms. Other load made threads wait 148 to 213 ms for a core in those.

## Two losses in the router's takeover

`only_router_is_replaced_without_a_lost_packet` lost 1 to 3 datagrams in 6 of 20 runs on a busy machine. The first guess, that a socket stays in its
`SO_REUSEPORT` group after `SO_BINDTOIFINDEX`, was wrong.

- A send-only socket joined the group when it was bound, and left it a few system calls later. Nobody read what it got meanwhile: 5,824 datagrams in 5,000
  binds under a flood. It now never binds the service address. Setting its unused interface before the bind worked for IPv4, but IPv6 refuses that bind.
- The old router was asked to leave once the new one had *decided* to receive, which can be before its workers have bound their sockets. That was found by reading.

With both changes, 30 of 30 runs passed.

## A full node

The independent check upgraded a node at 84% load. The handover was an ordinary drain, so the 85% limit refused it after 2,155 of 2,244 connections, and
then refused the way back. `drain` of the old node was accepted, because its handover had ended, and the power-off lost the interim node's 2,112 connections.

The two nodes of an upgrade now ignore each other's measured load, unless the new one has fewer workers. A worker that is behind still gives no credit.
`drain` now fails for as long as the other node is live and not drained.

## A drain during the start of an upgrade

The independent check drained a node between the upgrade's status check and the interim node's first heartbeat. The drain reported safe to stop, and the failed upgrade then
undrained the node. The upgrade's first request now reserves the node for as long as its admin connection is open. A timeout would have let a paused process do the same later.

## The stall of each step

Largest stall in ms, in one run each of an only node at the full rate, on a newer EPYC. Before the first step it was 9 to 14 ms.

| build | node, twice | router | connector |
|---|---|---|---|
| `f22cd66` | 123, 116 | 84 | 92 |
| with [fewer wake-ups and writes](gateway-speed.md#change-5-fewer-wake-ups-and-writes-and-a-slower-pace) | 50, 45 | 164 | 53 |
| + drains of 1.5 s | 57, 69 | 40 | 29 |

- A node's steps are drains, and stall for the same reasons.
- A new router starts with all of its workers, which takes one more core for half a second. In the first run, two pairs of connector workers then
  [shared a core](gateway-speed.md#change-6-threads-that-share-a-core) for 400 ms. In the second, every thread of every process was slow for 60 ms, for a reason that we did not find.
- The connector passes its sockets for about 16 ms, with 13% of its time in the new process's descriptor table lock, and then freezes for about 12 ms.

Three runs of `689acb6` stalled 133, 60 and 37 ms with four nodes, against 205, 130 and 32 without upgrades. An only node stalled 271, 121 and 76 ms, against 103, 134 and 18. The host took up to 3.6 cores
in the first two pairs of each, and under 0.8 in the last. Only that one compares upgrades, and the only node misses the limit there by 9 ms, in its second upgrade.

## Checks and failures in 0.2.0

The new process first checks that its ports are free or the old process's, that it can open every queue of `[xdp]`, and that the other members
reach the ports of added `workers`. If a balancer has sent packets to the old node, or that node hears no router, the new one must receive on the
same service addresses. In `direct` mode it must also reply from each router address from which the old node does. To remove an address, drain and
restart the node. `metrics_address` must not have the interim node's port, `site.upgrade_port`.
The interim node takes no client until it exchanges heartbeats with the old node
and a router, and the old node has accepted it as a target. The old process exits between the drains.

New clients connect throughout. The two nodes share `limits.max_connections`, so a client of a full node gets no answer until it retransmits.
Each learns the other's count from heartbeats, so together they can exceed the limit by the clients of one interval.
A cordoned node is cordoned again afterwards.

| failure | result |
|---|---|
| The new process cannot start, join within 5 s, or serve the connections | It gives back any that it has, and exits. The old one serves |
| Its application panics outside any connection, or for 1 in 8 of the connections that have arrived | The same, unless the old process has exited. A drain in progress stops at the 8th such connection at the earliest, or on a node with under 64 connections at an eighth of those. Connections that a panic has closed are lost, and `upgrade` exits with 6 |
| The same share of connections panics on the new node | The remaining ones move to other nodes, or else to the new node after all. `upgrade` exits with 6 |
| That share is reached only on the two nodes together | The upgrade completes, and `upgrade` exits with 6 |
| The old node cannot take them back | They move to other nodes. Those that no node takes are closed within about 70 s, and `upgrade` exits with 6 |
| Either process pauses, or hears no router although its clients need one | The upgrade waits, or is undone. Nothing is lost within the clients' idle timeout. `upgrade` exits with 6 if a process with connections paused for 3/4 of their idle timeout, or for 5 s in a gateway, or if a pause lasted 3 s and a connection then times out or stays unconfirmed. After about a minute without an answer from the old process, the interim node drains to the other nodes, if there are any, and `upgrade` exits with 6 |
| The old process dies | The connections that have moved survive, and the upgrade completes |
| The new process dies | The connections that it held end. If the old one has not exited, it serves again. That process, a restarted one or `report-exit` [proves](../docs/crashes.md#proofs-of-death) the interim node dead, so the clients get resets |
| The old process gets SIGTERM | It drains and exits, and the upgrade completes. Some connections may move to other nodes |
| The new process gets SIGTERM | It completes the upgrade, and then drains to the other nodes and exits |
| `drain`, `cordon`, `undrain` or `upgrade` during an upgrade, or an upgrade during a drain | The later command fails with status 1 |
| A supervisor restarts the node between the drains | That process is replaced too. After three such restarts, the next process gets the connections and the upgrade fails |
| The new node cannot bind its ports after the old one has exited | The interim node serves, and tries again every second with the current file |
| The new node does not take the connections for 30 s | They move to other nodes, and `upgrade` exits with 1. Those that no node takes stay on the interim node |

Its node keeps the state that the command gave it while that process runs. If it ends while the new process is paused,
it may have been drained and stopped. The new one then moves any connections to other nodes, leaves the node down, and exits with 1.

### How a router hands over

The new process runs an interim router, which shares the service port. It then asks the old process to leave, and starts the new router.
Before that request, it fails if `service.addresses` lacks an address of the old router, or if another process has a port that it needs.
In `relay` mode it also fails if a node does not reach the tunnel port of an added worker, or of a worker of the interim router.
To remove a service address, restart the router. SIGTERM to the new process stops it at any stage. If it ends while the old one is still leaving,
that one serves again.

### Under systemd

Use `systemctl reload`. An `upgrade` from a shell is refused, because the new process would be outside the unit.

The new process is a child of systemd, so a later stop drains it, and its crash restarts the unit. During the reload the main process is
`quic-handoff watch-upgrade`, which then names whichever process is left. So the death of one process does not stop the other. It passes SIGTERM on to both.
