# KB128: an outage at the Finished failed 42% of quinn clients

**Found by** a model testing the guards and the transport.

**Symptom.** After an outage of 3.5 to 5.5 s, 83 to 86 of 200 clients failed, and none got a close.

**Cause.** quinn repeats its Finished only in every second probe, and its 1-RTT probes did not extend the deadline. The server had spent its
anti-amplification allowance on repeated flights, and sent nothing while less than 1,200 bytes were left.

**Fix.** A 1-RTT packet extends the deadline, within the same 30 s. That alone failed when the client's next probe came after 10 s. So the
server also uses a small allowance, for a Handshake PING whose ACK extends the deadline, and for CONNECTION_CLOSE. A third flight leaves
room for those.

**Tests.** `handshake_loss::handshake_survives_an_outage_of_five_seconds_at_the_finished`. No test covers the close within a small
allowance.

**Cost.** The 1-RTT packet is not authenticated, so whoever knows a handshake's connection ID can keep it for 30 s instead of 10. All 200
clients now complete, after a median of 13 s, which quinn's backoff sets.

**The checker.** One `backed-up-queue` trial then failed P6. The source's qdisc had dropped a whole flight, the handshake had moved, and its
new owner sent these PINGs. No key log has their keys. The checker already accepted such a Handshake packet from the node that got the
Initial packet, and now also from another node after that one's drain has begun. A model that reviewed this agreed that the checker was
wrong, but found the first version too wide. The Initial packet must now precede the drain's end, all such packets must have one source ID,
and a former owner must not send again. A stateless reset has a short header, so it is judged as before.
