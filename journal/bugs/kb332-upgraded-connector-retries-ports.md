# KB332: an upgraded connector with over 14,116 streams blocked for 90 ms every 10 s

**Found by** a model reviewing the fix of KB321, which caused it.

**Symptom.** With 19,200 open streams to one backend, an unrelated client's echo waited 108 to 444 ms every 10 s after an upgrade.

**Cause.** The new process did not know the ports of the sockets that it had inherited, so it tried to bind each of them, and again 10 s later.

**Fix.** An inherited socket holds its port until it closes, as one that the process has opened does. The ports of another process, such as a second connector with
the same backend, are still tried every 10 s.

**Test.** `port_of_an_adopted_stream_is_not_tried_until_the_stream_closes` in `connector/backend.rs`.

**Cost.** Two more system calls for each inherited stream. Not measured.
