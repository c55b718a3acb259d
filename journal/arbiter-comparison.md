# Two parties or an arbiter

## Problem

In the two-party protocol the source decides a handoff, with COMMIT. If it dies before that, the target discards
snapshots that it could have run. An arbiter would let the target continue without the source. The question is how many
connections that saves, and what it costs under other faults.

## Options

| Protocol | Who decides | How the decision travels |
|---|---|---|
| Two parties (chosen) | The source | Directly, then also through routers and other nodes |
| Witness | A third node, with a write-once register for each handoff. The target proposes to activate, the source proposes to abort, and the first proposal wins | The same |
| Store | The same register, as a compare-and-swap in a store such as etcd | Directly, until membership notices a cut |

`experiments/arbiter/arbiter.patch` adds both arbiters to the production ownership code, and has the command. All three
ran in the [simulator](../tools/simulator/README.md), with the real transport and quinn-proto clients.

## Method

A source drains 32 connections to one target, in a site with a third node and one router, in `direct` mode. Each client
sends 30 echo requests a second and has a 5 s idle timeout. Each fault is injected at each of the 12 steps of the first
batch, with 2 seeds, so a cell covers 768 connections. P1, P2 and P3 held in all 936 runs.

## Results

Each cell is: connections lost / survivors that stalled for 300 ms or more / the longest stall of a survivor in ms.

| Fault | Two parties | Witness | Store |
|---|---|---|---|
| None | 0 / 0 / 1.2 | 0 / 0 / 1.2 | 0 / 0 / 1.2 |
| 5% loss between nodes | 0 / 0 / 80.9 | 0 / 0 / 77.0 | 0 / 0 / 77.0 |
| Source crashes | 668 / 0 / 77.8 | 501 / 0 / 79.5 | 501 / 0 / 79.5 |
| Source pauses, 1 s | 0 / 668 / 1101.5 | 0 / 501 / 1101.5 | 0 / 501 / 1101.5 |
| Source is isolated, 6 s | 668 / 0 / 77.8 | 501 / 0 / 79.5 | 501 / 0 / 79.5 |
| Target crashes | 165 / 0 / 30.8 | 165 / 0 / 31.0 | 165 / 0 / 31.0 |
| Target pauses, 1 s | 0 / 165 / 1001.3 | 0 / 165 / 1001.3 | 0 / 165 / 1001.3 |
| Target is isolated, 6 s | 165 / 0 / 30.8 | 165 / 0 / 31.0 | 165 / 0 / 31.0 |
| Link from source to target is cut, 6 s | 0 / 0 / 58.9 | 0 / 0 / 58.9 | 0 / 0 / 58.9 |
| Source reaches only the router, 6 s | 0 / 0 / 58.9 | 0 / 0 / 79.5 | 0 / 57 / 691.6 |
| Source and router are split from the rest, 6 s | 165 / 0 / 30.8 | 324 / 0 / 1.8 | 324 / 0 / 1.8 |
| Third node crashes | 0 / 0 / 74.4 | 635 / 0 / 0.9 | 635 / 0 / 0.9 |
| Third node pauses, 1 s | 0 / 0 / 74.4 | 0 / 635 / 1004.8 | 0 / 635 / 1004.1 |

## Decision

Two parties.

- **An arbiter helps only when the source fails**, and saves only what has been offered: 167 of 768 connections, or 7 in
  each run. Those that are not frozen yet die with the source either way. This drain is so small that most of it is in
  flight at once. In a drain of 15,000, the gain is still only the batches in flight.
- **It does not help when the target fails.** Once the target's proposal has won, the source cannot tell whether it has
  sent. The window in doubt moves, and loses the same 165 connections.
- **It takes away the source's right to abort.** A source that still served its clients, but reached neither target nor
  arbiter, lost 324 connections instead of 165.
- **It adds a member whose failure hurts.** The third node's crash lost 635 connections whose source and target were both
  healthy.

## Wrong guesses

- The store was expected to lose every frozen batch when the source reaches only a router. It lost none, because the
  simulated store is a node, and a worker relays to a node once heartbeats show the cut. That takes about 700 ms, which
  is the stall of those 57 connections. A store outside the site has no such route.
- The extra party was expected to lengthen the freeze. Proposal and ruling take two hops, as READY and COMMIT do.

## Limits of the comparison

- The arbiter is one process that writes no disk. A replicated store would survive the last two faults, at the cost of a
  quorum write in each freeze. A vote in which source and target can outvote a silent witness would survive them too.
  Neither changes the row in which the source is split from the rest.
- With an arbiter, the source's transmit queue must be empty before the OFFER instead of before COMMIT. No queue was
  backed up in these runs.
