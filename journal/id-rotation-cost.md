# The cost of new connection IDs after a handoff

A handoff takes several times its target of 50 µs of CPU time ([drain-stall.md](drain-stall.md)). We suspected needless packets
and timers in the exchange of connection IDs that follows it.

## Counts

The simulator drained 100 connections of each class without loss. These are the packets for each handoff, above those of the
same run without a drain:

| Client | To the client | From the client |
|---|---|---|
| Silent | 2.0 | 1.0 |
| Lobby, 0.5 Hz | 2.0 | 1.0 |
| Mobile, 15 Hz | 1.7 | 1.0 |
| Action, 30 Hz | 1.2 | 1.0 |
| Voice | 1.0 | 0.2 |
| Competitive, 64 Hz | 1.0 | 1.0 |

The guess was wrong: no packet is needless. The target sends both new IDs in one packet, and the client answers with one that has
its ACK and both retirements. RFC 9000 §13.2.1 requires an ACK of that, which data carries if any leaves within 24 ms. Otherwise it
costs the only timer that fires. The source sends a silent client nothing.

| Step in the transport, with one stream and one response in flight | Allocations | Key schedules |
|---|---|---|
| Freeze and encode | 16 | |
| Decode | 17 | |
| Restore | 23 | 3 HMAC, 3 AEAD and 2 for header protection |
| Activate, and build the first packet | 3 | |

A counting allocator in the `many_connections` benchmark gave the allocations. The third key is the next read key, which
RFC 9001 §6.3 calls for. In a profile of a drain, the allocator had about 5% of the nodes' time, SHA-256 under 1%, and the kernel 47%.

## Options

`quic-handoff bench --parts handoff-cpu` ran each build alternately with the unchanged one, on a 32-core virtual machine. Its host
was slower than in earlier series, and the unchanged build drifts between rows, so only the figures of one row are comparable.

| Change | Unchanged, µs | Changed, µs | Decision |
|---|---|---|---|
| No new IDs at all, as a bound | 262, 262, 248 | 145, 149, 147 | The exchange is 43% of a handoff |
| Acknowledge an idle client's retirements at once, without a timer | 258, 294, 280, 283, 255, 251 | 273, 281, 283, 298, 262, 258 | No gain: `experiments/immediate-retirement-ack.patch` |
| Round that ACK's deadline down to a multiple of 16.4 ms | 287, 319, 312, 271, 277, 293 | 262, 271, 307, 253, 261, 284 | **Kept**: 7% less, and less in each pair |

With the rounded deadline, one wake-up and one system call send the ACKs of many connections. The ACK is never later than before.
Only a client that was silent for 250 ms gets it, because an earlier deadline would give a busy client's ACK less chance to leave
with data.

Issuing the new IDs only at a client's next packet would approach the bound in this benchmark. We did not build it: it moves the
same packets past the end of the measurement, and adds a lookup for each client that is silent until the source has stopped.
[Very large drains](idle-handoffs.md) have done so since.
