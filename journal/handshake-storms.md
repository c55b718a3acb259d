# Handshake storms

## Problem

15,000 clients connected at once to three one-worker nodes that were 81% busy. The idle time allowed that in 6.9 s, and clients wait 10 s, but 1,438 failed.
The nodes forwarded 48,029 packets to each other, dropped 81,188, and sent 21,637 Retries. The queue held 4,096 packets for 2 s, and a Retry was sent only
at its head, so a client waited twice. Dropped clients came back after 1, 3 and 7 s. On an overloaded site nobody was told (KB18).

## Design

| Step | Rule |
|---|---|
| Time | 500 µs slices while client packets wait under 5 ms, and otherwise a twentieth. An overloaded worker uses it only for Retries, forwards and refusals |
| Arrival | It starts at once, or gets one Retry. That proves the address, restarts the client's timers, and pins its retransmissions to this worker |
| Backlog | First in, first out, 48 MiB, 9 s. After 9 s of backlog, new ones may wait only 2 s. Addresses with 1,000 connections go last |
| Forecast | Position divided by the best start rate of the last 3 s, [later 1.5 s](scheduling.md#handshakes). Over twice the remaining time: another node, once, or CONNECTION_REFUSED |

Newest-first was not built: in a burst it makes the first client wait for the whole storm, and refuses only after the wait.

## Real runs

15,000 handshakes beside 2,250 players, mostly alternating with `ec965ed2`, on 16 cores that other programs also used. The nodes were 60 to 80% busy before, and under one core was stolen.

| | Before, 5 runs | After, 7 runs |
|---|---|---|
| Failed | 0, 0, 319, 4,100, 0 (timeouts) | 3,239 (refusals), 0, 0, 0, 0, 0, 0 |
| Seconds until all were connected | 6.1, 11.1, 5.8 | 6.6, 5.1, 5.2, 5.3, 6.3, 5.6 |
| Forwarded packets | 26,000 to 39,000 | 30,414, and 0 to 4,400 |
| Retries | 16,000 to 20,000 | 22,173, and 13,000 to 16,000 |
| Players' largest delay in ms, in runs with at most 12 ms of generator lag | 41, 30 | 12 |

In the other runs the players' generator was 126 to 1,349 ms late, which voids their delay. That includes six of the seven new runs, and the cause is unknown.
In the run that failed, the router dropped 10,694 packets, and only 1,523 handshakes had started after 4.2 s.
An earlier version on a host with 6 to 7 stolen cores also refused 26 and 446 of the players themselves, whose nodes were overloaded.

With the nodes filled to 79 to 82%, `bench --parts handshake-storm` served all 15,000 in 7.2 to 9.5 s in six runs on a quiet host. On an oversubscribed one, two of three runs exceeded the capacity. They refused
4,388 and 186 clients, but 9 and **959 timed out** instead. The guess is that the queue of arrivals dropped their answer to the Retry, and that the 9 s then counted from a retransmission.
A deadline from the token's time was not tried: that time has whole seconds, and is of another node's clock after a forward.

## Simulator

`handshake_storms.rs`, with ten times the real costs. "After" still forwarded early (see Failures). Clients served, and in brackets those that timed out without an answer:

| Storm | Before | After |
|---|---|---|
| 1,800 on three fifths of a core | 1,800 | 1,800 |
| 1,500 on 8%, 26% and 26% of a core | 1,500 | 1,500 |
| 3,000 on three fifths of a core | 2,388 (612) | 1,992 (0) |
| 1,000 beside 220 players on two nodes; the players' stall, which is 5 ms without a storm | 1,000; 67 ms | 1,000; 26 ms |
| 2,500 beside them | not measured | 1,924 (0); 100 ms |
| 140 on an overloaded site | (120 to 140) | (0) |

A tenth of the clients fits the old queue, so these runs do not show the old failure within capacity. Beyond capacity the old code served a fifth more,
probably because its late Retry restarted the client's timeout.

| Change alone | Effect |
|---|---|
| Idle up to 2 ms of delay instead of 5 | None: 1,985 against 1,987 served |
| A rate of 3 s instead of 2 | 1,924 against 1,862 served beside players. Refusals start 1 s later |

## Failures

- **Forwarding from a worker that is 50 ms behind, to any node.** The first version kept that rule. A storm's own packets put all workers behind, and forwards kept them there:
  384 of 3,000 were served, against all without the rule (both without the cost of cryptography). It also sent a client back to a saturated node after its Retry.
- **Forwarding from 75% of the remaining time.** In a real run with two starved nodes, 2,648 were refused although the third was idle from 8.2 s on. By the code, it had forwarded
  handshakes that it could have served to nodes that refused them. Equally busy nodes also exchanged their tails.
- **One rate for all addresses** (found by reading). An address that blocks its own handshakes would have made the rate zero, and every other client would have been refused.
- **Checking deadlines once a second** let 6 of 3,000 clients time out. It is now 200 ms.

## Where a handshake's time goes

One node without players, 5,000 handshakes with their first request, by symbol, on a host with 26% of a core stolen:

| Part | % | Part | % |
|---|---|---|---|
| Allocation, clearing and copying | 21 | Transport and worker | 15 |
| Kernel | 18 | Hashes, key schedule and AES | 11 |
| Key exchange and signature | 15 | rustls | 6 |
| Clock, mostly the test application's busy loop | 8 | Other | 6 |

Public-key operations are a sixth, and no function exceeds 7%. This cost was not reduced.
