# KB726: an expired lease drops a healthy node's DATAGRAM frames

**Found by** `tests/audit/run-faults --mode direct --replication --load small --plan takeovers --seed 3 --duration-s 60`, on a machine whose threads waited up to 90 ms for a core.

**Symptom.** No connection was lost in 13 failures, and P3 held. But 30 of 242,690 datagrams had no reply, outside any failure of their node. For 27 of them, that node's
`dropped_packets.send_error` rose, by 42 and by 370. No counter explains the other three. A simultaneous run in `relay` mode lost none.

**Cause.** The [lease](../replication-leases.md) ended between a packet's release and its sending. The worker or the kernel then dropped it, and QUIC repeats only streams. The kernel does not report such a drop.

**Fix.** The BPF program counts its drops. After the deadline it drops everything, so those of one `sendmmsg` are its last messages, which stay queued. The worker suspends them while it has no lease, sends them with the next one, and
discards them if it is replaced or after 150 ms. A COMMIT waits for them as for any unsent packet.

| option | verdict |
|---|---|
| Send the frames again in new packets | The client gets a frame twice if the first packet did leave |
| `IP_RECVERR`, which reports the drop | Every ICMP error of a client then fails an unrelated send |
| Stop sending shortly before the deadline | A pause can start inside the system call |
| **Count the drops** | Exact, for two loads in each system call |

**Limit.** A packet that waits for a neighbor's address is still lost. If the kernel drops it during a later call, as many of that call's packets are sent again, which their clients ignore.

**Tests.** `end_of_a_lease_loses_no_datagram`, which lost 36 without the fix, and `datagrams_that_miss_the_deadline_stay_queued_and_arrive_once`.
