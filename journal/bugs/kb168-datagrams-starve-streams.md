# KB168: datagrams on a link's TCP connection starved all downloads

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. With UDP blocked and one client's datagrams above the link's rate, a download got 0 bytes in 10 s.

**Cause.** Since the fix of KB50, bulk streams send only below a backlog of 256 KiB, and datagrams may queue up to 4 MiB.

**Fix.** Datagrams no longer count towards the streams' backlog.

**Test.** `limits::download_proceeds_while_datagrams_fill_the_links_tcp_connection`.

**Cost.** None known. As before, such datagrams can delay streams by 4 MiB at the link's rate.
