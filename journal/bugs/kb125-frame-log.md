# KB125: one connection's unacknowledged frames took 110 MiB and blocked the drain

**Found by** a model testing the transport with real clients.

**Symptom.** A client made the server send 127 tiny frames in each of 30,000 packets, and acknowledged none. Each freeze took 0.5 s and
stalled the other clients.

**Cause.** The limit counted packets and not their frames, and the snapshot's estimate counted neither.

**Fix.** Sending also stops at 65,536 unacknowledged frames. Probes ignore that limit, so a probe timeout at it declares all packets lost.
The estimate includes packets and frames.

**Tests.** `resource_limits::unacknowledged_frames_are_bounded_and_count_in_the_snapshot_estimate`.

**Cost.** None for ordinary traffic. The report's connection now takes 17 MiB, with its download, and the longest stall of the others is 30
ms.
