# Confirming a handoff

## Problem

A target answered READY and DONE although its replies never reached a client: it lacked the address, or a firewall or a
NAT rule was in the way. The drain reported success, and the clients timed out. [Targets](../docs/targets.md) has the result, and
[a later note](target-health.md) replaces the thresholds below.

## What counts as proof

| option | verdict |
|---|---|
| compare the configurations only | kept, because a dry run can do it. It sees no firewall or route |
| the target sends a probe before the handoff | not built. It needs the client's keys and a packet number, which is a second sender |
| the client's packets arrive at the target | no proof: they also arrive when the replies are dropped |
| the client acknowledges a packet of the target | chosen |

## Silent client or broken target

Both look the same at the target. A threshold on the confirmed fraction either stops a drain of sleeping phones, or
accepts a target that fails for one address family. So an overdue connection comes back, and the source is the control:
a client that answers the source and not the target is evidence, and one that answers neither is not.

| tried | result |
|---|---|
| a first window of 2 connections | small drains took several client round trips, and failed their timing tests. It is 16 |
| take back only the unconfirmed connections of a failed target | a rule added during a drain lost 32 that had been confirmed before it. All come back |
| leave a silent client on any target | seed 16829 lost one on a target whose replies were dropped, and that had no other client. Such connections now move to a confirmed target |
| fail a target at 1 in 16, whatever the count | in seed 23001 one client's outage recalled four healthy connections to a source that then crashed. One failure is now ignored if a connection that moved no earlier is confirmed |
| fail any target after three failures in a row | outages of 10 of 400 clients recalled all 400, because their results arrive last. After 256 confirmations, only first failures of connections that moved after every confirmed one count |

## Healthy targets that failed

On 400 machines, one or two clients of an overloaded generator failed a target and stopped the rollout. Drains reported 40,315
connections as unrecovered, when 4,780 were lost. Each cause has a simulator test in `confirmation.rs` that failed before its change.

| cause | change |
|---|---|
| One failure among the first 15 confirmations exceeded 1 in 16, and one repeated failure was enough | Minimum counts of 3, 8 and 16. The first applies to each address family: without that, 1 of 20 runs did not name a target that dropped only IPv6 |
| An outage of all clients that ends during their test fails any count | A second trial must reproduce it, unless another target is a control |
| A target that was silent for 2 s, or missing from the member table at the end, counted as dead | The drain waits 5 s for it |
| Each group of 48 recalled connections timed out after 2 s, even while others were returning (found by reading, and not tested alone) | Any return restarts the timeout |

Higher counts would miss a firewall rule that is added just before the last connections move. So a conclusive failure makes the source
query the 16 latest confirmed connections again. Querying all of them was rejected: in 15,000, enough are in an outage to fail any target.
One overdue client also stopped all handoffs to its target. That now needs 1 in 16.

With 400 or 4,000 clients, a tenth of them with 15% loss and an outage of 700 ms every 2.3 s, 12 simulated drains failed no target.
Each took back at most 8 connections, and was safe to stop after 0.6 to 1.9 s.

## A source that cannot take the connection back

Seed 47771 lost connections on a target whose replies were dropped, because the source crashed first. A client that is silent until the source
has stopped had the same fate.

| option | verdict |
|---|---|
| The source encrypts a PING before COMMIT, and the target only transmits it | Not built. A paused target sends it after the source's later packets, which violates P3 on the wire. To exclude that, the source must wait as it does after COMMIT |
| The target sends a datagram from the service address to a member | Not built. A rule or route for clients need not apply to it |
| **The target watches its arrivals, and moves on those whose clients send but never acknowledge** | Chosen. It needs no source |

Seed 47771 itself has no third node, so no live node can reach its clients, and no design keeps them. The simulator now records exactly that
case as an outage. Seeds then began to combine dropped replies with one other fault, which found these:

| tried | result |
|---|---|
| Settle a silent client for good | In seed 3000528 it resumed sending during the drain, and timed out. It is now followed until the drain ends |
| Take it back whenever it sends without acknowledging | A client that only sends kept the drain from ending. It gets at most two tests, and stays on a node that reaches other clients |
| Make a connection that has failed twice wait before any further move | With a firewall rule for an eighth of 200 clients, it often drew the same target again, and the drain took 22.9 s. It now avoids only that target |
| Announce `drained` as soon as the last group has left | The source could not take a group back while a third node was silent (rooms seeds 4202463, 4215303). It first waits for one confirmation of each target |
| Pad all packets until the confirmation, to notice a path that drops those over 600 bytes | Not built. The padding would fill the congestion window of every busy client. Instead, each connection gets one padded probe, and only its ACK counts, on the target and in the test on the source |
| Test the first silent clients for 1.5 s, to outlast the failure of a router or a third node (seeds 9584, 3065751) | A drain of only offline clients took over 1 s. The wait now applies only after a node's failure or a change of routers. Counting planned stops too added 1.5 s to the next drain |

## Connections in doubt

`bench --parts single-peer` moved 15,000 connections from 4 workers to one peer, twice for each limit, on a 32-core EPYC.

| limit | time until all had moved, ms |
|---|---|
| 512 | 690, 716 |
| 128 | 677, 857 |
| 64 | 770, 932 |
| 32 | 838, 886 |
| 16 | 1,077, 1,102 |

128 is the lowest limit that matched 512 in a run. A fixed limit caps the rate at that many for each handoff's duration:
with up to 20 ms of scheduling delay for each message, the simulated drain took 7.4 s. So the limit grows with the round
trip and with the time until READY, up to the former 512.
