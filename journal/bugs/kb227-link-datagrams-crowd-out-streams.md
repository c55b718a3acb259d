# KB227: datagrams beyond a link's capacity starved its streams

**Found by** a model that reviewed the fix of KB168, as a lead.

**Symptom.** A backend sent one client 32 Mbit/s of datagrams over a link of 20 Mbit/s. Another client's download got 12 to 25 kB in 10 s.

**Cause.** The link's UDP packets had no congestion control. They filled the path's queue, and the link's TCP connection backed off.

**Fix.** The receiver reports lasting loss, unless its own socket has overflowed. If its TCP connection is starved too (KB278), the sender limits its rate, and shares it fairly among the sessions (`link/congestion.rs`).
Eight downloads of 600 kB beside those datagrams then took 1.4 to 1.9 s each.

**Rejected.** Falling back to TCP after heavy loss: it reorders datagrams, which then wait behind up to 4 MiB. Limiting a sender that gets no answers: so does a paused node look.

**Tests.** `link::tests::datagrams_lose_their_rate_while_the_path_drops_half_of_them`, and those of `link::congestion`. The first replaces the test that was expected to fail.
That one demanded drops towards a peer that reads nothing, which is a paused node, whose socket must get every datagram that fits.

**Cost.** A new link frame, which earlier releases skip. On a congested path, datagrams get 60 to 100% of its capacity. A path that loses 5% or more for another reason
also has some dropped by the sender, while streams are stuck on it.

**Limits.** Streams with less than 16 KiB pending get no room, and wait for TCP's retransmissions. A link below 1 Mbit/s is not limited, nor one with an earlier release at either end.
