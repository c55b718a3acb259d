# Datagrams lost on separate machines

Two drains on separate machines lost 383 and 406 DATAGRAM frames, and no counter had been collected. In the first, all belonged to one router's clients.

## On one machine

Two nodes with one worker moved 5,000 reference connections back and forth. During each drain the source, the target or the router was stopped for 150 or 420 ms, or the clients for 420.

| Workload | Frames lost | Counters |
|---|---|---|
| Reference, MTU 9,000 | 9 | No buffer overflowed. 18 packets were `discarded` |
| Without injected loss, MTU 1,500 | 0 | No buffer overflowed. 68 packets were `discarded` |

So the first guess, a socket buffer that fills during a pause, was wrong. The 9 fit the generator's accounting: it does not attribute the loss of an overtaken reply to
its own injected drop. That rule was left as strict as it is.

One place had no counter: the network between members. Every site datagram has a sequence number, so receivers now count the gaps.

## On separate machines

[The script](../experiments/separate-machines/run) now records each member's metrics and each kernel's drops. Two of eight drains lost frames, and none of four runs without a drain.

| Run | Lost | Evidence | Cause |
|---|---|---|---|
| Reference, MTU 9,000 | 433, one router's clients | That router counted 199 skipped datagrams, and the routers sent 1,670 replies fewer than the nodes. No member or kernel counted a drop | The network, a userspace tunnel, dropped them while its delay was over 200 ms |
| 60% of the rate, MTU 1,500 | 549, one router's clients | No gap anywhere, and the routers sent exactly the nodes' 3,619,217 replies. One path stalled for about 600 ms | Most likely the clients, which had discarded their previous keys |

The simulator reproduces the second case. It delays the source's packets to the router by 480 ms during a drain of 200 `competitive` clients, so the target's packets overtake them.
quinn updates its keys once within its first 1,000 packets, and keeps the previous ones for three probe timeouts.

| Age of the connections | Clients that lose frames |
|---|---|
| 2 s | 7 |
| 17 s, after that update | 0 |

The connections on the separate machines were 3 to 7 s old. In the other direction, a target keeps the previous key for 600 ms: a delay of 480 ms lost nothing, and one of 700 ms lost 9 frames.

| Option | Verdict |
|---|---|
| Retransmit site datagrams between routers and nodes | Not built. It adds a copy and an acknowledgment to every packet of the steady state, and load to a queue that is overflowing |
| COMMIT waits until the router has acknowledged the source's last reply | Not built. It would prevent the overtaking, but keep connections on the path that stalls, to save replies that QUIC has already declared lost |

Both losses therefore remain possible when the network between members drops packets, or delays them by several probe timeouts. The drain contributes: its snapshots and forwarded packets
lengthen the queue of a source whose tunnel is nearly full ([drain-pace.md](drain-pace.md#a-queue-beyond-the-machine)).

The independent check's 14 frames were sent within 9 ms on one path, far from any handoff. That fits one lost site datagram. The run had no such counter, so it stays unproven.
