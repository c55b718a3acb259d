# KB815: a starved, replicated drain loses DATAGRAM frames without counting them

**Found by** `tests/audit/run-faults --mode relay --replication --load small --plan takeovers --seed 8151` on `9f00fc00`, with the site and its clients on three contended cores. **Open.**

**Symptom.** 22 of 127,640 datagrams had no reply. All were sent within 1.5 s to one draining node, whose freezes lasted over 400 ms. No drop counter rose.
In the one trace that was read, the client sent a datagram and a request 190 and 160 ms before the freeze, and no takeover followed. The request was answered only after its retransmission.

**Cause.** Unknown. The packets may have waited in the source's queue beyond the end of the run.

**Not reproduced.** The same seed lost nothing on `4c6ebf5e` with eight cores, or on `db871b84` with three contended ones, in 108,000 datagrams. In 160 simulated drains of a starved and paused source, only takeovers lost datagrams.
