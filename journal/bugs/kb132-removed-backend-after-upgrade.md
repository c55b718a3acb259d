# KB132: an upgraded connector opened sockets to a backend that it no longer allowed

**Found by** a model testing the gateway. After an upgrade that removed a backend, an existing client got 5 new TCP connections and a UDP socket to it.

**Cause.** Only the opening of a session checked `allowed_backends`.

**Fix.** Each new socket is checked. A refused stream is reset with 0x4711, and a refused datagram is counted. Open sockets stay.

**Test.** `handover::upgraded_connector_opens_no_socket_to_a_backend_that_it_no_longer_allows`.

**Cost.** One search of the list for each socket; not measured.
