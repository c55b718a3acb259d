# KB278: a second of packet loss limited a healthy link's datagrams for up to a minute

**Found by** a model that reviewed the fix of KB227, which caused it. After 1.2 s of loss, up to 80% of the datagrams were dropped for 15 s and more. A download's tail drops did the same.

**Cause.** A report of loss alone created the limit, which then grew by only 8% a second.

**Fix.** The limit also needs a starved TCP connection, which is the harm that it prevents, and it ends as soon as that has caught up.

**Tests.** `link::congestion::tests::loss_limits_nothing_unless_streams_are_starved` and `limit_ends_when_streams_have_caught_up_after_a_fault`.

**Cost.** Four system calls a second on a link that has had a report. Datagrams overload a path for as long as no stream has 16 KiB pending.
