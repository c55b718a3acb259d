# KB581: a DATAGRAM frame reached the application twice across a takeover

**Found by** the simulator, in about 1 of 1,000 seeds of the gateway and of matches with replication.

**Cause.** A packet that changes nothing durable is not logged, so a successor does not know that its owner has received it. If the network duplicated that
packet, or a node forwarded it again because the dead owner's acknowledgment was missing, the successor delivered its DATAGRAM frames again.

**Fix.** The successor ignores the DATAGRAM frames of the 96 reserved packet numbers, but only below the first packet that acknowledges one of its own.
That packet was sent after the takeover, and so was every higher one. The floor moves with later handoffs.

| option | cost | exact |
|---|---|---|
| Ignore all 96 numbers | Up to 2 s of a voice client's frames | yes |
| Ignore only forwarded packets | None | no: the network duplicates too |
| Reserve 8 numbers | 12 times the records of a voice client, and bursts wait for the standby | yes |
| **Ignore until the first acknowledgment** | One round trip of frames in a takeover | yes |

**Test.** `datagram_is_delivered_once_at_most_across_a_takeover`.
