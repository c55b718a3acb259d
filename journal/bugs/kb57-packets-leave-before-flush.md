# KB57: packets left before `Application::flush`

**Found by** a model testing groups.

**Symptom.** In `direct` mode with 40 next hops, 24 clients had a result that the application had not yet flushed.

**Cause.** Beyond 16 next hops the socket pool flushes a socket in order to reuse it, while the worker still serves connections. The worker
called `flush` only afterwards.

**Fix.** In `direct` mode the worker calls `flush` before it builds replies, and again if a connection's turn raised events. That holds
whatever the sockets or the fast path do with a queued datagram. In `relay` mode replies stay in the worker until the existing call.

**Tests.** `application::application_is_flushed_before_a_reply_can_reach_a_socket` in the node.

**Cost.** One more call of `flush` for each iteration that sends, in `direct` mode. Not measured.
