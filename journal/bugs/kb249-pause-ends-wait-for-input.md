# KB249: a pause of over 6 s ended a stopping node's wait for input

**Found by** a model testing clients. A gateway node was paused for 8 s during the wait of KB239. It exited with 0 when it woke, and 39 MB of acknowledged input were lost.

**Cause.** The drain compared the clock with the application's last progress, from a status before the pause.

**Fix.** The time for which the process was paused does not count. A node that still stops with such input exits with 6.

**Test.** `shutdown::pause_does_not_end_the_wait_for_input`.

**Cost.** None known.
