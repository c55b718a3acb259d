# KB350 (open): a client that sends only Handshake packets gets no reset after its owner's crash

**Found by** a model checking clients' records.

**Symptom.** The owner was killed after its handshake flight, before the client's Finished arrived. quinn's first request of 30 kB filled its congestion window, so it sent only Handshake probes.
2 of 78 and 2 of 65 clients waited for their idle timeout. With a small request they were reset. No data is wrong or lost by this.

**Cause.** By reading: only a short-header packet is answered with a reset. RFC 9000 §10.3 also allows one for a long header.

**Not fixed.** No fix was tried. It would have to show that a census never takes a handshake that is moving for ended, because a wrong reset ends a live connection.

**Test.** `known_issue_handshake_packet_of_an_ended_connection_is_not_reset` shows the rule. It runs no client.
