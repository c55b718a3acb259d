# Connections that outages ended

## Problem

The independent check lost four connections without a crash, under 4.8 s pauses and partitions every 7 s. Two had changed their
port, and two had an owner that was out three times. `crates/transport/tests/transport/outages.rs` reproduces both with quinn in
virtual time. These are the lost connections of 2,000 seeds (`OUTAGE_TEST_SEEDS=2000`):

| Faults | Before | After |
|---|---|---|
| Two rebindings in a router's pause, then up to 1 s of 50% loss | 62 | 0 |
| A rebinding under 30% loss, then a partition | 35 | 0 |
| Three outages, 15 s idle timeout | 323 | 0 |
| Six outages, 30 s idle timeout | 272 | 0 |

The changes were made together. Only those with a figure below were measured separately.

## Path validation

Only the client's packets add to the anti-amplification allowance, and a client stops sending once everything is acknowledged. A
bare ACK on an unvalidated path could therefore be the last packet that either side was able to send.

| Option | Result |
|---|---|
| A challenge in every ACK | Not built. Each must be padded to 1,200 bytes, which takes the allowance and the window from data |
| A challenge in each ACK while the allowance is below 1,456 bytes, and a reserve of 256 bytes for timed challenges | Chosen |
| Never return to the old address | Not built: RFC 9000 §9.3.2 requires the return when validation fails |
| Return, but go on challenging the failed path | Chosen. The client's ACK of a challenge migrates again |
| Cap the challenge interval at 1 s | Reverted: §9.4 forbids a timer more aggressive than the probe timeout. A change of port now resets an estimate whose probe timeout exceeds 1 s |

The first version still lost 1 of 2,000. With an allowance a little over 1,200 bytes, the mandatory padding used up the reserve
early in the outage. That last challenge now waits until its interval is 16 s. Five further losses were the test's error: it changed
the port of a client that never sent again, which no NAT does.

## Backoff

A 4.8 s pause gives one side an RTT sample of 4.8 s, and a probe timeout of over 5 s. Two probes then fit into a 30 s idle timeout.

| Option | Result |
|---|---|
| Cap the backoff | Not built: RFC 9002 §6.2.1 requires the doubling |
| Discard RTT samples that span a pause | Not built. It does not help the client's estimate, and a worker cannot see a router's pause |
| Probe when a worker notices a pause or a healed partition | Not built. It misses the outages that the worker does not notice |
| Keep-alives by default | Not built. No idle connection would ever end |
| One liveness test before the idle timeout (RFC 9000 §10.1.1) | Chosen. An idle or dead client is kept for up to twice the timeout |

A PING obeys the congestion window, which earlier probes have often overfilled. So a long probe timeout in a full window declares
the packets lost instead of probing (RFC 9002 §6.2.4). Three gaps in the first version were found by other tools:

| Found by | Gap | Fix |
|---|---|---|
| Simulation seeds 5956 and 12684 | "Long" meant 4 s, too late for a 5 s idle timeout | At most a third of the silence that starts the test |
| `audit/` | The client's bare ACK showed a gap, and the server had no reason to answer. quinn's probes were 19 s apart | A gap after 1 s of silence gets a PING and an ACK. Answering every gap added packets to loss-free traffic, because quinn skips packet numbers |
| `audit/` | quinn with a full window got six PINGs and answered none. Its probe came 0.16 s after the server's timeout | An unanswered test doubles the server's timeout |

## Handshakes

**A connect timeout under continuous drains.** A post-quantum ClientHello has two packets. If routing changes between them, two
nodes each acknowledge one, from a random packet number. The client follows the first node. If the second node's number is higher,
quinn then discards every ServerHello as a duplicate. The test with two nodes in `handshake_loss.rs` timed out in this way. It fits
the one timeout of the first hour-long soak, of which there is no capture. A node that has acknowledged part of a ClientHello now
continues above 2^30, and any node continues above a foreign number that the client acknowledges.

**A lost Finished on an overloaded worker.** Two dropped flights and a wait of 950 ms give quinn a probe timeout of about 11.5 s,
beyond the 10 s handshake timeout. An early ACK can deadlock it ([fault-campaign.md](fault-campaign.md)). The timeout now restarts
with each Handshake packet, up to 30 s. A queue that is over 100 ms behind serves its newest handshake first, so that under lasting
overload the wait, and with it the probe timeout, is short. A shorter queue would do that too, but drops more of a burst.

## The three departures from a MUST

| Rule | Resolution |
|---|---|
| RFC 9002 §7: no packet beyond the window | New IDs have 160 reserved bytes, and the single packet of §7.3.2. Packets to the previous port no longer count as in flight (RFC 9000 §9.4), so a challenge always has room. A response waits, as §8.2.2 allows |
| RFC 9000 §10.3.1: compare an unmatched datagram with the reset tokens | Each worker does, through a keyed index. §10.3 accepts that a reset is misrouted. Sending unmatched datagrams to every worker would multiply a flood |
| RFC 9000 §9.5: no ID to two addresses | Narrowed, but it remains |

We made §9.5 strict first. 10,000 simulation seeds passed, but `audit/` lost 9 of its 50 unreachable clients: standby paths held all
four of a client's IDs, and the retirements that would have brought new ones went to the dead port. A path now takes a spare ID only
if the destination ID changed, a late packet takes none, and a rotation waits while spare IDs are held. As the last resort the
server still reuses an ID. A limit of 8 IDs would make that rarer, but the previous release refuses a snapshot with more than 4.

## The stall under a flood

The guess was that a worker's 1,024 half-open handshakes expire together after 10 s, and restart in one burst. We ran
`quic-handoff bench --parts flood --flood-rate 160000` on an otherwise idle 32-core virtual machine, with a window that ends before
that instant (`--duration 2s`) or after it (`5s`). Each cell has three alternating runs, in milliseconds.

| Build | Window | Peers' clients, median | Their maximum | Source's clients, maximum |
|---|---|---|---|---|
| No pacing | before | 8, 7, 9 | 14, 14, 17 | 42, 59, 58 |
| No pacing | after | 46, 25, 29 | 126, 131, 128 | 87, 128, 95 |
| One handshake without a token in 4 ms, from 512 half-open ones | before | 11, 18, 8 | 54, 79, 20 | 106, 127, 34 |
| The same | after | 8, 15, 8 | 129, 129, 71 | 95, 106, 29 |

The later window has the stall, which supports the guess, and pacing removes it from the median. It does not clearly lower the
maximum, whose cause we did not find. Two paced runs were also worse in the earlier window; in the second, the host took CPU time
from the machine. The 225 ms of older builds did not recur. Those predate the rule that a worker 50 ms behind starts no handshake.
With one worker for each node and the same rate for each worker, the maximum was 24 to 37 ms in either window.

## Migration in 0.2.0

The server challenges a new address with the backoff of the probe timeout. Data leaves 256 bytes of the anti-amplification
allowance for later challenges. An ACK may use them only together with a challenge, so the client either answers or retransmits.
After 3 s, or 3 probe timeouts, the server returns to the last validated address. It still challenges the new one for up to 60 s,
until the client sends from either.

## The liveness test in 0.2.0

| Idle timeout | First PING after | Interval |
|---|---|---|
| 60 s | 33.8 s | 3.3 s |
| 30 s | 16.9 s | 1.6 s |
| 15 s | 8.4 s | 0.8 s |
| 5 s | 4.4 s | 0.1 s |
| Under 2 s | none | |

A client that answers and stays idle gets no second test, and its connection ends one idle timeout after the answer. Without an
answer, the server sends CONNECTION_CLOSE after twice the idle timeout, or within 1.5 times if no client reaches the worker at all.
