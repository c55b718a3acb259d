# KB47: a datagram near the largest size blocked all later ones

**Found by** a model testing the transport with real clients.

**Symptom.** Of 60 datagrams of 1,416 bytes, 33 arrived, and none of the next 600 small ones.

**Cause.** Each packet reserved 10 bytes for a pending ACK_FREQUENCY frame, which `max_datagram_size` omits. The datagram neither fitted nor
was dropped, and the frame waited for an ack-eliciting packet.

**Fix.** The reserve yields to a datagram that needs it. A second cause of the same kind: in a small congestion window, stream data took
each part that became free, so a large datagram waited for a whole download. Stream data now waits behind a datagram that does not fit.

**Tests.** `datagram_queue::*` in the transport.

**Cost.** Stream data can wait up to a round trip behind a large datagram while the window is full. Not measured.
