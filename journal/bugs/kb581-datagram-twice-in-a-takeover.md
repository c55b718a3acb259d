# KB581: a DATAGRAM frame can reach the application twice across a takeover (open)

**Found by** the simulator, in 1 of 12,000 seeds with replication.

**Cause.** A packet that changes nothing durable is not logged, so a successor does not know that its owner has received it. If the network duplicates that
packet, or a node forwards it again because the dead owner's acknowledgment is missing, the successor delivers its DATAGRAM frames again. Streams are not affected.

**Options.** The successor could drop the DATAGRAM frames of the 96 client packet numbers that each record reserves, which would silence a voice client for up to
2 s more. Doing so only for forwarded packets would cover the second case at little cost. Logging every packet would delay every datagram.

**Test.** `known_issue_datagram_is_delivered_twice_across_a_takeover`, which is expected to fail.
