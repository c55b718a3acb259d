# KB582: two takeovers within a minute leave a connection unprotected (open)

**Found by** a run on six machines. A pause moved 18,715 connections from node 2 to node 3, and an isolation moved them on to node 6 about 15 s later.
They stayed unprotected for more than 40 s, although standbys were free.

**Cause.** This matches the limit in `worker/src/replication/enrollment.rs`, which keeps input that crashes its owner from crashing every node in turn.
It counts every takeover, because a standby cannot tell a crash from a pause when it takes over.

**Option.** A replaced owner that is still running resigns, and so shows that it did not crash. Its successor could then forget that takeover. That must not
cover an owner that the input made hang for a while.

**Workaround.** `status` shows fewer `protected_connections` than connections until the minute ends.
