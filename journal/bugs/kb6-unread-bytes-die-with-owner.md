# KB6: acknowledged, unread bytes are lost if the owner dies (fixed only with replication)

**Found by** the design, as a documented limit.

**Symptom.** A client holds the ACK of bytes that the application had left unread, or that were behind a gap, when their node crashes.

**Cause.** Those bytes exist only in the owner's memory.

**No fix is possible without replication.** Either the ACK waits until the bytes are read, or it waits until another machine has them.

- QUIC acknowledges packets, within `max_ack_delay` (RFC 9000 §13.2.1). A withheld ACK is a loss to the client. It would collapse the
  congestion window of all streams, and a packet that also has an unread stream's bytes would block the others. A byte behind a gap cannot
  be read until the client learns of the gap from that very ACK.
- A copy on another machine has no reader: the application's state died too, and continuing from an older state would repeat effects and
  packet numbers (P1, P2).

The client never sees a clean end of the connection, so it knows that the outcome is open. Every other way to lose such bytes is KB32.

**Tests.** `owner_death::known_issue_acknowledged_unread_bytes_die_with_their_owner` shows it in the transport, without a process crash.
The checker excuses these bytes only after a fault of their holder.

**Cost.** None.

**With replication** the ACK waits until a standby has the bytes and the application's state. See [the pairs](../replication-pairs.md).
