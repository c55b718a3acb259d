# Asking clients for fewer ACKs

## Problem

On the reference workload a node received 1.60 packets for each message. Most of the excess was ACK-only packets, each of which
costs a receive in the kernel and 0.8 µs in the transport. The ACK frequency extension lets the server ask for fewer. But its
delay normally goes into the probe timeout, so a lost reply would be repaired 75 ms later.

## Options

| Option | Result |
|---|---|
| Request 100 ms on every connection, and lengthen the probe timeout | Not built. Sparse connections would save nothing, and wait 75 ms longer after each loss |
| Send a new ACK_FREQUENCY frame when the traffic changes | Not built. It takes effect a round trip late, so the last packet of a burst still waits |
| One frame, and IMMEDIATE_ACK unless the last 32 packets each followed within a probe timeout | 1.30 packets received for a 30 Hz echo at 1% loss. Each lost request restarted the count |
| **The same with a score: a long gap subtracts 12** | 1.05 |

The probe timeout keeps the client's original `max_ack_delay`. The draft permits that after a packet with IMMEDIATE_ACK, and
otherwise requires the requested delay. We depart from it for the last packet of a steady series, whose probe can therefore be
needless. That costs up to two packets, no reduction of the window, and about 1% more packets sent at 1% loss.

## Figures

`cargo bench -p quic-handoff-transport --bench ack_frequency`: a quinn client in virtual time, 100,000 messages, 1% loss each
way. Each cell is off → on.

| Traffic, RTT | Received for a message | Sent | Latency p99, ms | p99.9, ms |
|---|---|---|---|---|
| Echo at 30 Hz, 36 ms | 1.97 → 1.05 | 1.01 → 1.02 | 129 → 105 | 130 → 135 |
| Echo at 15 Hz, 80 ms | 1.97 → 1.09 | 1.01 → 1.02 | 251 → 227 | 251 → 294 |
| Echo at 2 Hz, 56 ms | 2.06 → 2.06 | 1.05 → 1.05 | 194 → 194 | 194 → 194 |
| Ticks at 25 Hz, 46 ms | 0.99 → 0.34 | 1.01 → 1.01 | 109 → 109 | 109 → 109 |
| Ticks at 125 Hz, 20 ms | 0.50 → 0.10 | 1.01 → 1.01 | 38 → 38 | 38 → 46 |
| One request at a time, 36 ms | 1.05 → 1.05 | 1.05 → 1.05 | 134 → 134 | 134 → 134 |

| 20 MB download, 50 ms RTT | ACKs for a packet | Mbit/s |
|---|---|---|
| No loss | 0.49 → 0.08 | 130.5 → 130.4 |
| 0.01% loss | 0.49 → 0.08 | 107.5 → 106.4 |
| 0.1% loss | 0.50 → 0.17 | 20.7 → 20.7 |
| 2% loss | 0.51 → 0.50 | 2.03 → 2.01 |

The price is in p99.9. We attribute it to double losses: if the ACK that reports a gap is lost too, the next one comes later.

`quic-handoff bench --parts steady --servers standalone:6 --duration 8s --connections 15000` at c612963, on an otherwise idle
32-vCPU AMD EPYC machine, four alternating runs:

| | Off | On |
|---|---|---|
| Packets received for a message | 1.59-1.60 | 1.16 |
| CPU for a message, µs | 18.2-18.5 | 17.0-17.6 |
| Of that in user space | 6.4-6.9 | 5.8-6.0 |
| p99.9 delay, ms | 104-754 | 2.4-8.1 |

The gain in CPU time is 5%, half of our estimate. The delays differ so much only because six workers are at 95% of their
capacity without it.

## The rules in 0.2.0

The server adds its ACK to the next packet that it sends anyway. It sends one alone after two packets, a gap, a congestion mark,
a PING that follows 500 ms of silence, or 25 ms (`transport.max_ack_delay`), or as a client's ACK_FREQUENCY frame requests.
The ACK of an idle client's RETIRE_CONNECTION_ID leaves up to 16 ms early, together with those of other connections.

A client that supports draft-ietf-quic-ack-frequency is asked, after 32 packets of steady traffic, for one ACK in 100 ms or 16
packets. It still reports a gap at once. The server adds IMMEDIATE_ACK to sparse packets, at the end of a burst and when the
congestion window fills. Unlike the draft, it does not lengthen its probe timeout, so the end of steady traffic can cost one
needless probe. Repair is slower when the ACK that reports a loss is lost too. `transport.ack_frequency = false`
turns the request off for new connections.
