# KB390: late packets counted as duplicates

**Symptom.** Half of the datagrams were lost on two loss-free uplinks whose delays differed by 35 ms.

**Cause.** Each packet of the slower uplink leaves a gap, and only 32 ranges were kept.

**Fix.** Up to 4,096 ranges (64 KiB) stay for 5 to 10 s, so the gaps of real losses cost nothing for long. An ACK frame also has the ranges
of late packets. A one-byte packet number is also tried as up to four earlier missing ones. The snapshot has the older ranges in a field of
their own. Release 0.1.1 ignores it and takes them for duplicates, which is safe.

**Test.** `late_packets_are_delivered_and_acknowledged_once_across_a_handoff`.
