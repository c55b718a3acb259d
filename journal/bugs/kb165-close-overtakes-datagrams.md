# KB165: a close overtook the client's last datagrams

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. The backend got 240 to 285 of 300.

**Cause.** They take UDP, and `Close` takes TCP, which the connector could read first.

**Fix.** It reads its UDP socket before it handles a `Close`. A network that reorders the two can still lose them. KB184 covers a backlog of over 1,024 packets on that socket.

**Test.** `closed_clients::last_datagram_precedes_the_close_even_if_the_connector_finds_both_at_once`.

**Cost.** None known.
