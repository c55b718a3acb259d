# KB137: the first write after a backend's close got no STOP_SENDING

**Found by** a model testing the gateway. Only a second write led to 0x4713.

**Cause.** The reset that answers the first write is reported by the next read or write. After the backend's FIN, the connector made neither.

**Fix.** After the FIN, each event of the socket reads `SO_ERROR`.

**Test.** `stream_ends::first_write_after_the_backend_has_closed_is_stopped`.

**Cost.** One system call for each event after the backend's FIN; not measured.
