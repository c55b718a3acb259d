# KB184: a close overtook the client's last datagrams behind a backlog

**Found by** a model that reviewed the link and the connector. After a pause of the connector for 1.5 s, the backend got 0 of a closing client's last 20 datagrams.

**Cause.** The fix of KB165 read at most 1,024 link packets before a `Close`.

**Fix.** The worker reads until its UDP socket is empty, or until it has read as much as that socket's buffer can hold. The backend then got 20 of 20.

**Test.** `worker::tests::close_follows_a_backlog_of_more_packets_than_one_event_reads`. It shows the bug only where the socket's buffer holds over 1,024 packets.

**Cost.** While packets arrive faster than the worker handles them, a link's read that contains a `Close` delays the backends' sockets by up to 8 MiB of packets. That is not measured.
