# KB806: a search misses connections that are moving

**Found by** 150 searches for an address with 150 connections, while three nodes drained in turn. 9 listed 77 to 147, without a warning. **Open.**

**Cause.** No node runs a connection during its handoff, and the nodes answer at different times. The search is repeated only if it has found nothing.
All 40 `connection close` commands in those drains succeeded.

**What a fix needs.** A node also reports the connections that it has frozen or has just handed off.
