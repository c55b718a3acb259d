# KB441: a worker without a transmit queue blocked every drain

**Found by** a model auditing the assumptions about Linux.

**Symptom.** After `ethtool -L eth0 rx 2 tx 1`, `drain` timed out, and SIGTERM closed 32 of 54 connections.

**Cause.** Linux binds `AF_XDP` to an index that has only a receive queue, and `send` then succeeds without sending. Each COMMIT waited for those frames.

**Fix.** Opening checks the driver's channel count. A socket also closes when its ring stops: at once if `send` succeeds, and otherwise after 1 s.
It does so only while the kernel charges no frame to it, because a frame in the device could still leave after a COMMIT.

**Tests.** `fast_path::interfaces::worker_without_a_transmit_queue_sends_through_sockets_and_blocks_no_drain`, which also passed with the
channel count disabled. The timeout has only a unit test, and has not run on a device that stays busy.
