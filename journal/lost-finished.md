# A lost Finished after a late answer

## Problem

Bug 8 of [the fault campaign](fault-campaign.md) survived three fixes, all made without seeing the client's state. In
`target-paused --seed 3` at 15,000 connections, a quinn client sent 1-RTT packets for 30 s, and its Finished never arrived.

## Root cause

**The wait in the node's Initial queue became the client's first RTT sample.** Clients may ignore the ACK delay of an Initial
packet (RFC 9002 §5.3). A first sample gives a probe timeout of three times its value, and an Initial ACK does not reset the
backoff (§6.2.1). After two unanswered flights, each millisecond in the queue therefore delayed the Finished by 12 ms.

The test `queued_handshake_survives_periodic_outages` reproduces the failure with quinn-proto 0.11.19 in virtual time. The record's
gaps are 3 s apart, which identifies the workload's `mobile` class: it has an outage of 100 ms every 3 s, and 2% loss. The client's
state below is the reproduction's.

| time, s | the record | explanation |
|---|---|---|
| 0 to 1.6 | No answer | The client sends flights at 0, 0.3 and 0.9 s, so its backoff is 4 |
| 1.62 | The node's flight | Its ACK gives a sample of 750 ms, and a probe timeout of 9 s. The earlier flights count as lost, and the window falls from 12,000 to 8,400 bytes |
| 1.65 | No Finished, and no 1-RTT packet 0 | An outage |
| 2.61 | The flight again, then a PING each 1.04 s | The node's probe timeout, then its keep-alives. The client's ACK-only answers elicit no ACK, so it detects no loss |
| 4.65, 16.65, 25.65, 28.65 | 1-RTT packets 7, 34 and 62 are missing. PING packets 3 and 24 to 26 are repeated | Outages. Packets 31 and 35 fit random loss, or a number that quinn skips |
| 10.65, 28.65 | Nothing | The client repeats its Finished. 9 s and 27 s are multiples of the outages' period, so all four probes are lost |
| 29.98 | The final ACK, in 66 bytes. Packet 65 arrives with a new key phase, and no later one | The key update is unrelated. The ACK makes the client declare its Finished lost and reduce its window to 5,880 bytes, below its unacknowledged 1-RTT data |
| to 31.6 | The ACK each 100 ms, then CONNECTION_CLOSE | The window blocks the Finished, and with it every Handshake ACK. No Handshake packet is in flight, so quinn probes only the 1-RTT space |

## Options

`cargo bench -p quic-handoff-transport --bench lost_finished` runs 23,328 handshakes at a round trip of 40 ms, one for each
combination of these values. Every handshake loses its Finished, so the failure counts are no estimate for real traffic.

| parameter | values |
|---|---|
| The client's initial RTT and idle timeout | 100 ms and 5 s, or 333 ms and 30 s |
| ClientHello | One packet or two |
| Retry | None, before the delay, or after it |
| Dropped flights | 0 to 3 |
| Queue time of the next flight | Nine, from 0 to 2 s |
| Lost datagrams with the Finished | 1 to 3 |
| 1-RTT load | Silent; 2, 60 or 1,000 messages a second; 50 KB at once, or after 2 s |
| Random loss | 0, 2% or 10% |

Times run from the node's answer, and cover only the completed handshakes. `experiments/lost-finished.patch` has every option.

| option | failed | median | p90 | p99 |
|---|---|---|---|---|
| Before | 1,066 | 1.66 s | 13.03 s | 28.08 s |
| No ACK for an Initial packet that waited over 25 ms | 23 | 1.48 s | 8.03 s | 24.02 s |
| **Chosen: the same over 100 ms** | 23 | 1.28 s | 7.24 s | 24.02 s |
| The same over 200 ms | 24 | 1.39 s | 7.24 s | 24.02 s |
| The same over 300 ms | 24 | 1.52 s | 7.72 s | 24.02 s |
| A Handshake ACK with each keep-alive | 5,643 | 1.12 s | 2.92 s | 5.69 s |
| That ACK while the client has sent at most 16 1-RTT packets | 3,132 | 1.20 s | 4.90 s | 23.08 s |
| That ACK up to 3 packets | 942 | 1.52 s | 8.92 s | 23.80 s |
| Chosen, and that ACK up to 16 packets | 1,843 | 1.20 s | 3.46 s | 12.03 s |
| Chosen, and that ACK up to 3 packets | 48 | 1.24 s | 5.08 s | 24.02 s |
| Chosen, without the final ACK | 101 | 1.28 s | 7.24 s | 24.02 s |

- **An early Handshake ACK is faster when it works, and fails more often.** Packet numbers show neither the size of lost packets,
  nor what the client writes while the ACK travels. A full window then turns a delay into a deadlock.
- **The final ACK stays.** Without it, 84 silent clients fail.
- **A Retry after the wait gives a fresh sample within the RFC**: 1 of those 7,776 handshakes failed, even before the fix. But a
  client accepts only one Retry, and an overloaded node has often sent it before the wait. So it cannot replace the fix.
- **The queue no longer drops an Initial packet that took over 200 ms to forward** (bug 14), because that time counts as waiting.

The chosen option departs from a MUST in RFC 9000 §13.2.1. A client sees the same when the server's first datagram is lost, because
the retransmitted ServerHello has no ACK either. With the limit set to zero, all nine clients of `interop/` passed the cases
for transfer, Retry, resumption and loss that they support. In the transfer captures, no ServerHello packet has an ACK frame.

It has a cost. After a wait of 100 to about 300 ms, a client whose initial RTT is 333 ms would do better with the sample: at 150 ms,
its p90 rose from 6.9 to 12.0 s. That of the client with 100 ms fell from 6.9 to 3.6 s.

Our first sweep overstated the old failures, at 1,695. Its server answered the oldest queued packet before it read the others,
whereas a node reads all packets of a handshake first.

## A lost answer to the client's last flight

Five trials at 15,000 connections followed the fix. `target-paused --seed 3` passed three times, and `slow-peer-link --seed 3` once.
`target-fails-before-ready --seed 4` failed P4 with one handshake. The saturated worker first answered it after 4.55 s, that one
datagram was evidently lost, and the node's probe timeout of 1 s ended after the client's idle timeout of 5 s.

A handshake whose first packet has a number of 4 or more now starts with a probe timeout of 240 ms, as during a drain. Test:
`lost_answer_to_the_clients_last_flight_is_repeated_before_its_idle_timeout`. That trial then passed twice, and the sweep's totals
did not change. With both fixes, simulation seeds 0 to 49,999 and 600,000 to 649,999 passed, and so did the interoperability suite.

## The order of the queue

A queue that was over 100 ms behind served its newest handshake first, to keep the RTT sample short. A saturated worker could
therefore miss all five flights of a client. The wait no longer reaches the RTT, so the queue is now first in, first out. It keeps a
handshake for 2 s instead of 1, and drops retransmissions once it is a quarter full. Each cell is one trial of
`target-fails-before-ready` at 15,000 connections, which has about 19,700 handshakes.

| order | seed | p50, p99 of the time to the first reply, s | over 4.4 s | P4 failures |
|---|---|---|---|---|
| Newest first | 4; 5; 5 | 0.12, 2.3; 0.14, 4.6; 0.15, 4.7 | 6; 316; 521 | 0; 0; 53 |
| **In order** | 4; 5 | 0.14, 0.6; 0.45, 2.8 | 0; 2 | 0; 0 |

The price is the median under overload, and a client that gets a Retry waits twice.

The full-size flood test then failed with 323 ms, on a host that took a core away. To look for a regression, it alternated with `018e1d6`
on a quiet machine. The largest stalls were 116, 82 and 68 ms, against 249, 116 and 182 ms. In that first older run, the host took a
core too, and the test failed for its flood's rate.

The first trial with seed 5 failed P5 instead, with 735 ms, and P6. In a profile of that scenario, the only worker spent 21% of its time
in `write`, one call for each record of the probe's history. `Application::flush` now writes those in batches. Six trials with both
changes and seeds 3 to 6 passed, with stalls of 25 to 46 ms, where the five with only the new order had 19 to 213 ms.

## MsQuic needs the ACK that quinn must not get

The interoperability cases that move a handshake also lose the client's Finished. Eight clients repeated it. MsQuic did not: its
probes carry new 1-RTT data if it has any, so the Finished waits for an ACK that shows its loss. The server sent that ACK after
27.5 s, and MsQuic gives up after 16 s. No handoff is needed for this.

| option | why not |
|---|---|
| ACK every keep-alive | It blocks quinn, as above |
| ACK from 10 s on | MsQuic stalls 10 s, and a quinn client with a long backoff is blocked |
| ACK after a gap of several Handshake packet numbers | quinn has the same gap after an outage |
| **ACK when the gap equals the 1-RTT packets that arrived in it** | Chosen, from the second such gap on. Only a client with one counter for all spaces does that repeatedly |

The test is `msquic::handshake_before_finished`, which timed out after 16 s before.

Two gaps can come too late. When the server's flight was held for 2.2 s, that became MsQuic's RTT, its first probe came 6.7 s later, and it timed out
before the second. One gap therefore suffices after five consecutive numbers, which a lossy path rarely delivers.

## A probe that arrives alone

Three of 22,000 simulator seeds lost a handshake once they cut its path just after the first flight. quinn's probe timeout sends two
packets, and only the first has the Finished. When that one was lost, the server acknowledged the other, which is the ACK that blocks
quinn. The first two such packets now get no ACK. That alone did not fix seed 2004114: its one lost packet and one 1-RTT packet also
looked like MsQuic, whose rule then needed only one gap. A client that probes only with PING frames pays up to two more probe timeouts.

## A drain's limit, and a pause

- In seed 3004674, faults delayed a handshake's handoff beyond 1.5 s. The drain's limit of 4 s then caused the final ACK, which blocked quinn.
  The limit is now 8 s if a peer takes handshakes.
- A pause of 2 s between the server's flight and the Finished became the server's first sample. Its replies were still 1.4 s late 5 s after the
  pause (rooms seed 24608). After 6 s, a dead connection and its gateway session lived over 60 s (gateway seeds 4988 and 10959). Such samples are now
  ignored. Ignoring every outlier would never adapt to a real delay, so a 1-RTT sample counts if the probe timeouts that it implies have expired.
  Requiring only one failed: a resumed worker can fire its timers before it reads its socket.

## What remains

- The sweep's 23 failures all have an initial RTT of 333 ms, three dropped flights, two or three lost Finished datagrams, and random
  loss besides. Such a client's backoff leaves as few as two probe timeouts in 30 s.
- A node does not know how long a packet waited in its socket, so a paused process still inflates the client's sample.
- A worker whose established connections saturate it starts no handshake, so new clients time out.

## Handshakes on an overloaded node in 0.2.0

| Condition | The server's action | Reason |
|---|---|---|
| An RTT sample exceeds 1 s in the handshake, or later with too few expired probe timeouts | Ignores it | A pause of the process would slow the connection long after its end |
| The client's latest Initial packet waited over 100 ms in the site's queues | Sends the ServerHello without an ACK | The wait would become the client's first RTT sample, and a lost Finished would cost three times that, times the client's backoff |
| The first packet that it handles has a number of 4 or more | Repeats a lost flight after 240 ms instead of 1 s | The client has probably retransmitted, and its idle timeout may be near |
| The flight is unanswered, and the anti-amplification limit has no room for another | Sends a small Handshake PING at each probe timeout | If only the Finished was lost, the client's ACK extends the deadline |
| The Finished is missing, and another Handshake packet has arrived | Sends a PING each second, with an ACK only in the last 2.5 s before the deadline | After an ACK, quinn cannot repeat its Finished while 1-RTT data fills its congestion window |
| The Finished is missing, and a Handshake packet without it asks for an ACK | Sends none for the first two, which departs from RFC 9000 §13.2.1 | The same |
| The Finished is missing, and the client numbers all its packets with one counter | Acknowledges at once | MsQuic repeats its Finished only after an ACK |
