# Forwarded packets

## Problem

For about one client round trip after COMMIT, a client's packets still reach the source, which forwards them as UDP
datagrams. With 1% loss between nodes on separate machines, moved connections stalled 157 ms against 56 ms for the others,
and 4 DATAGRAM frames were lost. The freeze was at most 41 ms, so the rest was the client's own loss recovery.

## Options

| Option | For | Against |
|---|---|---|
| Send a relayed copy from 50 ms to 2 s after a handoff, and resend held packets with each relayed COMMIT (the first design) | No state | Covers only cut links, and only the first hop. Most forwarded packets come in the first 50 ms |
| Always send two copies | No state | At 1% loss, one in 10,000 is still lost, so about one in each drain. Copies multiply along a chain. Not built |
| Retransmit on a timer | Simple | A target that is 20 ms behind would get its input five times. Not built |
| Acknowledge each record; retransmit when a later one is acknowledged; send empty probes on a timer (chosen) | The receiver has no state. A slow target gets no duplicates. Probes find a relay around a cut link, on any hop | A copy of each packet for one round trip. Tail loss costs 4 ms and a further round trip |

## Results

- In the simulator, with 5% loss on the peer link, no datagram is lost and no stall reaches 50 ms
  (`loss_on_the_peer_link_loses_no_datagram_and_stalls_under_50_ms`). The test fails with acknowledgments switched off.
- The longest timed stall under random faults was 139.7 ms in 10,000 seeds before, and 60.0 ms in 20,000 seeds after. The
  second build also had the [transmit window](transmit-queue.md), so that gain is not this change's alone.
- [measurements-of-0.2.0.md](measurements-of-0.2.0.md#separate-machines) has the run on separate machines.

## Details that mattered

- **A packet keeps its sequence number.** With a new number for each copy, as in QUIC, a reordering link would make the late
  acknowledgment of the first copy useless, and the copies would overtake each other again.
- **The first version scanned all older packets on each acknowledgment.** The independent review pointed out that a burst
  loss of N packets then costs N steps for each later acknowledgment. A queue in order of transmission visits each once.
- **Steering behind ECMP is not acknowledged.** There most packets go from a random node to their ID's issuer, which is the
  steady-state path and no part of a handoff.
