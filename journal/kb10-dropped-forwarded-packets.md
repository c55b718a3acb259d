# KB10 (open): some packets that reach an earlier owner are dropped

**Found by** the design, as documented limits.

**Symptom.** Clients retransmit the stream data of these packets. Their DATAGRAM frames are lost.

**Cause.** Forwarding and holding are bounded. Packets are dropped after one hop behind ECMP, after 1 s of retransmission, from a router that
wakes after 5 s, and past the holding bounds. A lookup that fails, because the owner is silent for over 0.6 s, keeps only its newest packet.

**Not fixed.** No fix was tried.

**Test.** `lookup::known_issue_failed_lookup_keeps_only_its_newest_packet` shows the last case. The other cases have no test that is expected to fail.
