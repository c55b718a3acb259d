# KB134: a backend's urgent byte stalled its stream

**Found by** a model testing deployments. Bytes after a `MSG_OOB` write did not arrive on 20 of 20 streams.

**Cause.** The connector takes a short read for an empty socket, but Linux ends a read at the urgent mark.

**Fix.** It also polls for `EPOLLPRI`, and from then on reads that socket until it would block. As for any TCP reader without `SO_OOBINLINE`, the
urgent byte itself is not part of the stream.

**Test.** `stream_ends::bytes_after_an_urgent_byte_arrive`.

**Cost.** One more read for each event of such a socket; not measured.
