# KB830: a replaced source delivered a DATAGRAM frame that its successor had delivered

**Found by** `simulate --replication --application gateway --seed 4222` on `4c6ebf5e`.

**Cause.** A source was cut off with a batch in doubt, and its standby took over. ECMP still gave the source client packets, which it forwarded and also kept. When the link returned, RELEASE arrived before the notice of the
takeover. The source ran the connection with those packets, and the gateway passed their datagrams to the backend at once.

**Fix.** While its standby is late, a source ignores a released connection's datagrams until the client has acknowledged a new packet, as in [KB581](kb581-datagram-twice-in-a-takeover.md).

**Test.** `replaced_source_repeats_no_datagram_of_a_released_batch`.
