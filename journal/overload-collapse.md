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
