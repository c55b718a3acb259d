# KB227: datagrams beyond a link's capacity starve its streams (open)

**Found by** a model that reviewed the fix of KB168, as a lead.

**Symptom.** A backend sent one client 32 Mbit/s of datagrams over a link of 20 Mbit/s. Another client's download got 12 to 16 kB in 10 s. With the link's UDP
blocked, so that the datagrams took TCP, it got 393 kB in 6 s.

**Cause.** The link's UDP packets have no congestion control. They fill the path's queue, and the link's TCP connection backs off.

**Not fixed**, and nothing was built. A fix needs loss reports on the link, and a rate limit that drops the heaviest session's datagrams first. Falling back to TCP
after heavy loss is simpler, but a paused node also causes such loss, the switch reorders datagrams, and they would then wait behind up to 4 MiB.

**Test.** `link::tests::known_issue_datagrams_keep_their_rate_while_the_link_delivers_nothing`, which is expected to fail. It shows the cause, without a slow path.
