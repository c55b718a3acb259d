# KB318: connections that a drain closed were counted as `transport_error`

**Found by** a model testing the operator's tools.

**Symptom.** After `drain --on-timeout close` had closed 30 connections, `closed_connections_total` had `transport_error` 30 and `server` 0.

**Cause.** A drain closes with the transport code NO_ERROR, and each close with a transport code counted as an error.

**Fix.** The server's close with NO_ERROR has the reason `server`. The application gets `CloseReason::Server`, as its documentation already said.

**Test.** `application::close_by_a_drain_has_the_reason_server`.

**Cost.** None. The frame that the client gets is unchanged.
