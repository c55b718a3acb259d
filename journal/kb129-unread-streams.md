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
- Fewer streams only block the client at `open` instead.
- Dropping or stopping an unread stream loses acknowledged bytes.

**Tests.** `resource_limits::known_issue_thirty_unread_streams_block_another`, which is expected to fail.

**Cost.** None. An application avoids it by stopping the streams that it does not read, and an operator with a larger
`transport.connection_receive_window`.
