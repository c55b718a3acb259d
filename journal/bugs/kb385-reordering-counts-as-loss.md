# KB385: slight reordering cut a download to a tenth of the link

**Symptom.** With 2% of the packets 3 ms late, a download got 15% of a loss-free link.

**Cause.** The packet threshold was always 3, and a lost packet's record was deleted, so its late ACK changed nothing.

**Fix.** The last 256 lost packets are kept for two probe timeouts. An ACK of one raises both thresholds, and undoes the reduction once all of its losses are spurious. The thresholds expire after 16 recovery periods. See [congestion-control.md](../congestion-control.md).

**Test.** `late_packets_do_not_slow_a_download`.
