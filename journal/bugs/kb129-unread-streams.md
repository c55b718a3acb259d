# KB129: 24 full, unread streams block the others (open)

**Found by** a model testing the transport with real clients.

**Symptom.** quinn filled 30 streams that the application did not read, and an echo on another got no answer.

**Cause.** Each new stream may receive 256 KiB, by a transport parameter that cannot be lowered later. 24 of them fill the connection's 6
MiB.

**Not fixed.** Three promises exclude each other: 256 streams, a first window of 256 KiB, and 6 MiB of unread data. Each way out was worked
through, and none was built:

- A larger connection window lets one client pin 64 MiB, which is the hole of KB126, and exceeds the largest snapshot.
- A first window of 4 KiB fits the existing reserve, and adds a round trip to every larger request of every client. It is also incomplete,
  because credit that an idle stream was granted later can still be filled. Counting all granted credit would leave 4 KiB windows once 20
  streams are open.
- Holding back the last of the connection's credit, and giving it out slowly, helps only a client that has stopped writing to the unread streams.
  Credit belongs to the connection, so streams that still wait take it first.
- Fewer streams only block the client at `open` instead.
- Dropping or stopping an unread stream loses acknowledged bytes.

So no fix keeps all three. A client may fill each new stream's first window before the server can react, and 25 × 256 KiB exceeds 6 MiB: the server
must store more, or leave no credit. The check of KB126 also sends a new stream's first frame at 256 KiB, and a smaller window would close it with FLOW_CONTROL_ERROR.

**Tests.** `resource_limits::known_issue_thirty_unread_streams_block_another`, which is expected to fail.

**Cost.** None. An application avoids it by stopping the streams that it does not read, and an operator with a larger
`transport.connection_receive_window`.
