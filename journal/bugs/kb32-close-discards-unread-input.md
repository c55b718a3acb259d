# KB32: a client's close discarded acknowledged input (library and WebTransport)

**Found by** models testing the gateway and the transport.

**Symptom.** A client uploaded 8 MB, waited for the ACK of every byte and the FIN, and closed. The application got 1.9 MB. A WebTransport
session lost the datagram and the stream that shared a packet with its close capsule.

**Cause.** The transport acknowledges up to 6 MiB that the application has not read, and the worker removed the application's state at
`Event::Closed`. The WebTransport layer stopped all events at the session's end.

**Fix.**

- `worker/ending.rs` keeps the state of a connection that anything but the application's `close` or a panic has ended, until no readable
  byte, FIN, datagram or `count_pending_input` is left. After 20 s without progress it discards the rest, logs it and counts it in
  `abandoned_inputs`.
- A writer that waits for room gets `Event::Stopped`, so an application that reads only as fast as it can reply reads on.
- Such a connection moves like any other, with the snapshot bit `CLOSED_FEATURE`. Towards an older release the drain waits for it instead,
  and it leaves its group. After `CloseAll` the application has 4 s.
- The same mistake was in four other places: RESET_STREAM after a complete stream discarded it, the layer stopped streams that arrived with
  a held request, an HTTP/3 error ended the session's input, and `rooms` dropped its requests at STOP_SENDING.
- The checker skipped acknowledged bytes for every excused loss, every early close and every stream with an aborted reply. It now skips them
  only after a fault of their holder, or if the history ends before the owner's idle timeout. It still does not check the FIN.

**Rejected.** One last callback at the close would serve only applications that were rewritten for it. Waiting without moving would let one
slow reader block a drain. `Event::Stopped` on every stream made `rooms` discard its input. A reset of an unfinished stream still discards
it, because the client has abandoned it.

**Tests.** `unread_input::*` in the WebTransport crate: seven orders of FIN, reset and STOP_SENDING, for both protocols, three kinds of
reader, with and without a handoff at every step. For the checker, `bytes_that_are_undelivered_at_the_clients_close_violate_p1` and
`router_fault_that_ends_a_connection_excuses_no_undelivered_bytes`.

`embedded::unread_input` drains real nodes that hold such connections.

**Cost.** An application that neither reads nor stops a stream gets `remove` 20 s late, and each handoff restarts that time. One snapshot
field and one state format of the layer are new, and only nodes that announce the bit get them. Speed is not measured.
