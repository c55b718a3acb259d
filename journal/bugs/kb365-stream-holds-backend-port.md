# KB365: the connector bound a stopped local backend's TCP port

**Found by** a model reading the gateway.

**Symptom.** With 20 ephemeral ports and 14 streams to one backend, a second backend of `allowed_backends` could not bind its port again without `SO_REUSEADDR`.

**Cause.** When the connector binds [ports itself](kb306-ephemeral-ports-stall-connector.md), it avoided only the port of the stream's own backend.

**Fix.** It binds the ports of `allowed_backends` last. Skipping them would bring KB306 back where they cover the ephemeral range. The kernel's own choice
can still be such a port, as for any program's connection. It is known only after the SYN has left, so only `net.ipv4.ip_local_reserved_ports` prevents that.

**Test.** `stream_ports::tests::ports_of_allowed_backends_are_bound_only_after_all_others`.

**Cost.** The ports are sorted every 10 s while streams open. Not measured.
