# KB662: msquic does not repeat a lost Finished while the server's probes carry no ACK

**Symptom.** The server's first flight was 1.4 s late, and the client's Finished was lost. The server sent a Handshake PING each second, and msquic answered each with an ACK only. It timed out after 16 s.

**Cause.** From the capture: the probes had no ACK frame, so nothing showed the client the gap before its later packets.

**Open.** A probe could acknowledge the packets that elicit no ACK. No test shows this.
