# KB306: many streams to one backend stalled the connector, and closed its clients

**Found by** a model testing the gateway. `f22cd66` has it too.

**Symptom.** After 25 s of 600 short streams a second to a backend that is not on loopback, every client of the worker stalled for over 20 s, and some were closed with 0x4705.
Over 14,116 open streams did the same with any backend.

**Cause.** Linux's `connect` tries all even ephemeral ports before the first odd one. Once they were open or in TIME_WAIT, each stream cost the worker 7 ms.
A link that failed after such a backlog also started its sessions' `resume_timeout` from before the backlog.

**Fix.** An odd port from the kernel, or none, shows that search. For the next 10 s the connector binds odd ports itself, which needs no search and replaces
a TIME_WAIT that has timestamps. It reuses a port after 1 s, or after 60 s if the backend has not closed. With no port left, the kernel searches every 100 ms, and the other new streams get 0x4711.
Sockets close as before. A failed link's timeout starts when it is removed.

**Rejected.** `SO_LINGER` cannot remove a TIME_WAIT, and a reset in place of FIN would lose the clean end. `IP_LOCAL_PORT_RANGE` needs Linux 6.8 to help, and still ends at 470 streams a second.

**Tests.** `stream_ports::short_streams_outnumber_the_ephemeral_ports_within_one_time_wait`, and the unit tests of `connector/stream_ports.rs`. The start of the timeout has no test.

**Cost.** One `getsockname` and one `getpeername` for each stream, not measured. While the even ports are used up, one search every 10 s, and other programs cannot use the odd ports that the connector has bound.
