# KB860: a late worker expired datagrams on a fast path

**Found by** repeating CI's tests while running threads were stopped for up to 150 ms.

**Symptom.** `rooms::ten_rolling_restarts_lose_no_chat_and_no_voice` lost 13 to 849 voice frames on loopback, in every such run. The nodes counted them as
`expired_datagram_frames`, and no socket buffer overflowed.

**Cause.** A backlog began when a datagram entered the empty queue, whether or not the path had blocked it. The lifetime is 380 ms minus the round trip, which the
stalls also lengthen. So a worker that was 100 to 380 ms late for a connection took its own delay for a slow path, although the congestion window was open.

**Fix.** A backlog begins when the window, the pacer or the amplification limit first blocks a datagram, and a path is found too slow only while it blocks one.

**Test.** `pause_of_the_server_on_a_fast_path_loses_nothing`.

**Cost.** After a worker's pause, a client gets the late datagrams instead of a gap. `DatagramExpiry::After` still drops them.
