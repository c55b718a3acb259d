# The transport's CPU time and memory

## Problem

The node may spend about 18 µs on a message, of which the kernel takes 11. With 15,000 connections on a worker, the transport
alone took about 3.7 µs for a request and its response, and 2.2 µs for the ACK. The cryptography of the first needs 0.5 µs when
its keys are in the cache. A connection has left the caches before its next packet arrives, and its misses happened one after
another, because each pointer was behind the previous miss.

All times are from `cargo bench -p quic-handoff-transport --bench many_connections` on a 32-vCPU AMD EPYC machine: 15,000
connections in random order, a 64-byte request and a 300-byte response. Ranges span the medians of alternating runs.

## Cache misses

On a busy machine, with AES-256-GCM, three runs, in µs:

| Change | Request and response | ACK |
|---|---|---|
| None | 2.8-3.8 | 1.8-2.3 |
| Prefetch alone | 2.9-3.1 | 1.6 |
| Key schedules in our own memory, alone | 2.2-3.4 | 1.3-2.1 |
| Both, with the prefetch directly before the packet | 1.4-2.1 | 0.8-1.1 |
| **Both, with the prefetch two packets ahead** | 1.3-1.8 | 0.6-0.9 |

Prefetching alone gained little, because `aws-lc-rs` keeps each of the four key schedules in a private allocation. Calling AWS-LC
directly costs one file with `unsafe` and 130 bytes for a connection. Most of the gain comes from loading the lines in parallel,
not from looking ahead, so it also applies to a batch of one packet.

On an idle machine, with AES-128-GCM, four runs, in µs:

| Change | Case | Without | With | |
|---|---|---|---|---|
| The prefetch above | One stream | 2.35-2.62 | 1.61-1.67 | Kept |
| Prefetch the stream index | 48 streams | 2.05-2.25 | 1.92-2.03 | Kept |
| Prefetch at the freeze, and omit acknowledged IDs | Freeze and encode | 3.30-3.54 | 2.88-2.97 | Kept |
| Prefetch the ACK ranges | A datagram after earlier losses | 1.35-1.44 | 1.36-1.55 | Removed, and [restored](data-path.md#changes-below-the-noise) after a whole node gained from it |

The last three were in one build, and each is read from the case that it was meant for.

## Fewer packets

| Idea | Result |
|---|---|
| **Ask clients for fewer ACKs** | 5% of the node's CPU time: [ack-frequency.md](ack-frequency.md) |
| Delay a tick until the next reply | Not built. It would save up to 0.25 of the 1.52 packets sent for a message (calculated), but delay ticks by up to 20 ms |
| After a handoff, send the new IDs with the next reply | Not built. A restore sends one packet, with both IDs and any pending ACK. Saving it means that the source forwards one more |

## Snapshots

The reference workload's median snapshot was 1,063 bytes (1,000 connections, one seed). It carried the bytes and reset tokens of
the server's IDs, which only a retransmission needs. Omitting them once acknowledged saves 78 bytes: the median is 971 with that
seed, and 1,019 with two others. A limit of 3 client IDs would save about 35 more, but leave no spare ID when three paths exist.
[snapshot-size.md](snapshot-size.md) continues from there.

The profile of a handoff is flat: the allocator, SHA-256 and `memmove` have 6 to 7% each. Two ideas were dropped:

- `Zeroizing<Vec<u8>>` writes byte by byte. Copying and dropping 1 kB takes 185 ns, against 21 ns with `memset` and a barrier. Over
  the buffers of one handoff that is about 1 µs, which does not justify a zeroizing type of our own.
- Deriving the next read key on first use would save one of three AEAD key schedules at a restore, but open the timing channel
  of RFC 9001 §6.3. Not built.

## Result

At c612963, on the idle machine, four runs, in µs:

| Case | Request and response | ACK |
|---|---|---|
| One stream | 1.59-1.74 | 0.78-0.86 |
| One stream, ChaCha20-Poly1305 | 1.71-1.78 | 0.90-0.93 |
| Datagram | 1.24-1.38 | 0.71-0.79 |
| A stream for each message | 1.63-1.83 | 0.91-1.00 |
| 48 streams | 1.92-2.03 | 1.13-1.20 |
| Datagram with a key update | 4.9-6.1 | 0.76-0.94 |

Freeze and encode take 2.9-3.0 µs. Decode, restore, activation and the first packet take 7.6-8.2 µs. A connection with one
response in flight holds 4.3 kB.
