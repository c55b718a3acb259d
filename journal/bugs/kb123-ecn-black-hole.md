# KB123: a path that began to drop ECN-marked packets ended the connection

**Found by** a model testing the guards and the transport.

**Symptom.** After a firewall began to drop marked packets, every later packet was still marked, and the client timed out.

**Cause.** Losses disabled ECN only during the first test, and probes were marked too.

**Fix.** From the second probe timeout in a row, probes have no mark, and the path is tested again. If that happens during a test, marking
ends. An ACK has no mark while nothing is in flight, because no timeout would reveal its loss to a server whose client only sends.

That still left a drain to such a path refused, because the source takes a connection back after two timeouts. So after a handoff, the
first timeout without any ACK ends the marking. One loss at that moment costs a connection its ECN.

**Tests.** `path_changes::target_whose_path_drops_marked_packets_is_confirmed_by_its_first_probe`,
`path_changes::marking_stops_when_the_path_begins_to_drop_marked_packets` and
`client_that_only_sends_gets_its_acks_on_a_path_that_drops_marked_packets`. `marking_continues_after_an_outage` guards the other side.

**Cost.** An outage during a test turns ECN off until the client's address changes. The report's echo was answered after 0.3 s.
