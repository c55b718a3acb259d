# KB27: an interop case failed now and then with "it does not decrypt"

**Found by** CI, in `chromium::idle`. A model that read the failure swept all 28,232 ephemeral ports with one valid Initial packet each.

**Symptom.** "tshark's frame 1: Datagram { direction: ToServer, fields: {} }: it does not decrypt".

**Cause.** tshark selects a dissector by port before it tries QUIC's heuristic. It takes seven client ports for other protocols: 34962,
34980, 37008, 41170, 44818, 47000 and 54328. Four of them give no field at all, which is the symptom. With 175 cases, about one run in 25
draws such a port. The failed run's capture was not kept, so the match rests on the symptom.

**Fix.** The suite passes `-d udp.port==443,quic`. The same sweep then decodes all 28,232 ports as QUIC. No check is weaker.

**Test.** `capture::tests::datagram_from_the_port_of_another_protocol_is_dissected_as_quic`, in `tests/interop/check`, with port 34962
and two others.

**Cost.** None.
