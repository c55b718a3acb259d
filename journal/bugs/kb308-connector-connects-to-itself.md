# KB308: while a local backend was down, the connector connected to itself

**Found by** a model testing the gateway. `f22cd66` has it too.

**Symptom.** One of some thousand retries got its own request as the reply, and the backend could not bind its port while that stream was open.

**Cause.** The backend's port was in the ephemeral range. The kernel chose it as the local port, and TCP's simultaneous open succeeded. A UDP socket could get that port too.

**Fix.** A TCP socket with the backend's own address is reset at once, and the stream gets 0x4711. A UDP socket never keeps its backend's port, and
tries 8 times to avoid the other ports of `allowed_backends`, which can cover the whole range.

**Tests.** `stream_ports::stream_to_a_stopped_local_backend_does_not_connect_to_itself` and `datagram_socket_does_not_take_the_port_of_a_stopped_local_backend`.
Avoiding the other ports has no test.

**Cost.** If `allowed_backends` covers the ephemeral range, 8 more sockets are opened for each client's first datagram. Not measured.
