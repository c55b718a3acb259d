# KB32, the gateway's part: a client's close discarded its acknowledged bytes

**Found by** a model testing the gateway. The backend got 2.1 of 8 MB and a reset. With a pending callback it got no connection, and with a
link that was cut for 3.5 s it got 10 of 100 bytes.

**Cause.** The gateway dropped its session with the connection, and sent only `Close`. Bytes in the transport, and those that the connector had not
confirmed, were gone.

**Fix.** The node keeps a closed connection while it has unread input, and the gateway reports its unconfirmed bytes as pending. Admission and
attachments go on as for an open one. A new frame, `Closing`, makes the connector store the rest in memory and confirm it at once, so that stopping
the last node does not depend on a slow backend. Earlier connectors skip that frame, and their window sets the pace. They never confirm the last
2 KiB of an unfinished stream, so the node does not wait for that unless the connector has sent `SupportsClosing`.

**Review.** A reviewing model found two more cases. A close during a link outage was never told to the connector, which took it for the node's death and
reset what its kernel still held. The node now keeps a connection with streams until the connector has echoed `Closing`. And `Close`, on TCP, could be
read before the last datagrams, on UDP. The connector now reads its UDP socket before it handles a `Close`.

**Tests.** `closed_client_stays_on_its_node_until_the_connector_knows_of_the_close`, and `closed_clients`, in the command's gateway tests.

**Cost.** Two new frames. Up to 128 MiB of memory for each connector worker, which also lengthens a handover. A connection with open streams
stays for one more round trip of the link. None of this was measured.
