# A site that lost packets for a second never recovered

## Problem

With 30% of spare packet rate, an outage of 1 s left a site at 2 to 4 times its usual packets, and cost up to 13% of its clients. A site of 400 nodes
collapsed in the same way without any fault. The simulator could not show it, because its queues and rates were unlimited.

With `Action::LimitCapacity` it does. These are the messages of each second, for 4 nodes, 8 routers and 4,000 clients behind a policer at 130%:

| Sender and purpose | Usual | 3 s after the outage | 13 s after |
|---|---|---|---|
| Clients' packets | 2,724 | 8,320 | 4,905 |
| Nodes: data, ACKs | 1,877, 272 | 530, 1,614 | 748, 1,188 |
| Probes, retransmissions, liveness PINGs | 0 | 1,934, 136, 72 | 2,816, 533, 566 |
| PINGs through other routers | 0 | 521 | 554 |
| **Forwarded packets and their ACKs** | 0 | **7,347, 3,832** | **13,076, 4,256** |
| **Lookups** | 0 | **5,152** | 282 |
| Link probes, MTU probes | 36, 0 | 485, 3 | 704, 35 |
| **Control datagrams; kB** | 1,416; 249 | 2,862; **2,374** | 3,036; 1,733 |

We had suspected the transport's timers. The largest amplifier was the failure detector: at 60% loss routers kept dropping live nodes and hashed their packets to
others, which looked the owner up, forwarded, acknowledged and retransmitted, on timers of 4 and 5 ms. MTU probes did not matter. Clients alone triple their packets,
so no saving on the server's side can be enough while each packet costs a datagram.

## What each change gains

One deterministic run each, at 130%, after an outage of 1 s. The figure is the time until no reply is over 1 s late and nothing overflows. "Never" is over 13 s.
Each row adds to the one above. The first also lacks KB373's fix, and lost 334 to 521 clients where it never recovered. No other row lost any.

| | Policer; 1, 8, 24 routers | The same, `direct` | Interfaces; queues of 0.1, 0.3, 1.5 s | Routers' CPU; 0.1, 2 s |
|---|---|---|---|---|
| 0.1.1 | never, never, not run | not run | never, not run | about 9 s, not run |
| Packing under loss | 0, 0, 5 s | never | 3 s, never, never | 7 s, never |
| The recovery budget | 0, 0, never | never | 2 s, 7 s, never | 7 s, never |
| Forwards pack too; delay also counts; empty datagrams ask in `direct` mode | 0, 0, 2 s | 1 s | 1 s, 5 s, never | 7 s, never |
| A failure detector that follows the loss | 0, 0, 0 s | 1 s | 0, 0, 0 s | 7 s, never |

With that failure detector, and one mechanism switched off:

| | Both | No packing | No budget |
|---|---|---|---|
| 24 routers: peak of site datagrams; time | 1.1 times; 0 s | 2.1 times; 2 s | 1.1 times; 0 s |
| An outage of 4 s | 1 s | never | 1 s |
| Routers' CPU | 6 s | 9 s | 7 s |

**So packing ends the collapse, and the budget gains almost nothing here.** It bounds other cases: a silent client gets 6.7 packets in 3 s with 40 routers (90 before), and drains, below.
With real processes, 20,000 clients and 1, 8 and 40 routers, the site had its usual packets and replies 8 s after the outage, and lost nobody (one run each).

## Packing

A sender leaves an interval between two datagrams for one destination, unless they are full. That caps the datagram rate whatever clients do, and the first packet after a quiet
interval does not wait. Only the receiver sees the loss, so it asks for the interval in the envelope's flags, which 0.1.1 ignores. The request needs the sender's identity:

| Option | Result |
|---|---|
| A new record type | Routers of 0.1.1 count it as rejected |
| The source address | Not authenticated, and NAT changes it |
| A mean over all senders | One overloaded router of 80 would get 1/80 of the reaction |
| **A hash of the thread in the session ID's high bits** | Chosen. It costs no byte |

These options were reasoned about, and not built. The price is up to 50 ms each way during loss and for 6 s after it, also where the loss is not congestion.

## A drain congested its own network

A source with 963 connections and 30% of spare packet rate moved none in 12 s. Its path checks sent 2 probes through each router for each target every 50 ms, and its requests for credit,
repeated from 2 ms on, kept its queue at 100 ms, which was their fixed timeout.

| With that failure detector; each row adds to the one above | Moved |
|---|---|
| Path checks under the budget, without the source's own probe at first | 0 |
| Requests under the budget, with a timeout of two round trips | 430 in 12 s |
| 2 routers in a repeated check; forwarding's probes wait for the packing delay | All in 10.6 s |

With queues of 500 ms and 24 routers it still closes 212 connections at its timeout.

## Wrong guesses

- **We held everything of a connection whose probe waited for the budget.** That included new data, and half of 2,500 listeners with an idle timeout of 5 s timed out in an outage of 2.5 s.
  The stability tests missed it, because their clients retransmit by themselves. New data, ACKs and liveness tests now pass.
- A short outage looked like the worst case. A rebinding of all clients is worse, at 7 to 8 s: path challenges fill whole datagrams, and cannot be packed.

## What remains

- 400 nodes, 80 routers and 60,000 clients, with each interface at 130%: the traffic is back at its usual level 7 s after the outage, where the budget and packing of the first version
  left it at 1.9 times after 10 s. Nobody is lost, but the slowest reply is still 3.4 s late after 10 s. A link there carries about one packet a second, so packing cannot help, and control datagrams are 41% of all.
  The run takes about 10 minutes, mostly in membership.
- A router that is short of CPU time pays for each client packet, so packing saves it at most half. Behind queues of 2 s it needs over 13 s.

## Packing and the recovery budget in 0.2.0

Loss makes clients send more, so members answer it by sending less. Neither mechanism has a setting.

- **Packing.** A worker that loses tunnel datagrams, or whose routers queue replies for over 50 ms, asks for an interval of up to 50 ms between
  the datagrams of each link: 2 ms for each percent of loss. Full datagrams and handoff messages never wait. The interval falls by 8 ms a second.
- **Recovery budget.** Probes, PINGs and copies through other routers, whatever a timeout between workers sends, lookups and repeated probes of targets share one rate for each worker:
  500 a second (down to 100 while it asks for an interval), a fifth of its usual packets, and one for every 10 connections. Beyond it they take turns. New data, liveness tests, messages for which frozen clients wait, and the clients of a router that delivers
  nothing while others do are exempt. While it asks for 5 ms or more, a drain's checks and handoffs draw on it too.
