# KB726: an expired lease drops a healthy node's DATAGRAM frames

**Found by** `tests/audit/run-faults --mode direct --replication --load small --plan takeovers --seed 3 --duration-s 60`, on a machine whose threads waited up to 90 ms for a core. **Open.**

**Symptom.** No connection was lost in 13 failures, and P3 held. But 30 of 242,690 datagrams had no reply, outside any failure of their node. For 27 of them, that node's
`dropped_packets.send_error` rose, by 42 and by 370. No counter explains the other three. A simultaneous run in `relay` mode lost none.

**Probable cause.** The [lease](../replication-leases.md) ended between a packet's release and its sending. The worker must then drop it, and QUIC repeats only streams.

**Not tried.** A commit that arrives in the last milliseconds of a lease could wait for the next one. That would not help a worker that is itself paused.
