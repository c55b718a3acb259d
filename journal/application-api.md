# The application API

## Problem

Delivery is exactly once only if the application's state and the stream offsets are captured at one instant. The same API
must carry an in-process application, a WebTransport layer and a gateway with sockets of its own. These were design
choices. None of the rejected options was built or measured.

## Callbacks or async tasks

An `async` task for each connection is what quinn's users expect, but a suspended future cannot be serialized, so every
application would have to unwind to a checkpoint before a handoff. Callbacks over an explicit `State` can be frozen between
any two events. They also let the worker run the application between a packet and its acknowledgment.

## `&mut dyn Connection` or a concrete type

A layer has to present a changed connection to the application inside it, so the connection is a trait. With generics,
each layer's type would appear in every signature. A virtual call is a few nanoseconds against microseconds for a packet.

## Time

The first sketch passed the worker's clock to `save` and `restore`, and left the conversion of deadlines to each
application. A clock for each connection, its age, removes that: readings are plain numbers that stay valid on any node.
The target adds the time frozen.

## Messages from other threads

A built-in mailbox needs a policy for a message whose connection is frozen and then leaves: drop it, return it or forward
it. No one policy is right, so the API has a waker, `poll`, and `access`, which reports `Frozen` or `Absent`.

## WebTransport

- `wtransport-proto` decodes QPACK and settings. Its frame parser needs a whole frame of at most 4,096 bytes in one buffer
  and has no position to save, so a small reader of our own splits frames and can stop after any byte.
- Several sessions on a connection would need a state, a timer and a key for each. Browsers open a connection for each
  session unless pooling is requested, so there is one.
- Wrong guess: that the library's decoder returns an error for all bad input. A seeded mutation test found that a QPACK
  integer of over 64 bits makes it panic when overflow checks are on. The layer turns that into QPACK_DECOMPRESSION_FAILED.

## Waiting in `accept`

| Option | Assessment |
|---|---|
| `accept` returns a verdict or a future | It breaks every application, and a future cannot move with its connection |
| A wrapper whose state is "waiting" or the inner state | It must forward every method of the trait, and buffer events that the transport already holds |
| **`Connection::hold_input`, a flag in the snapshot** | Input stays in the transport under flow control, and a waiting connection moves. The application starts its check again in `activate` |

## Stream priorities

Ordering the send queue is not enough: a download fills the send budget, and an urgent stream could then
buffer only its 4 KiB reserve. Streams above the lowest priority in use therefore share a second budget. A connection that sets no priority
appends to its queue as before.

## Closed connections in 0.2.0

A client may close as soon as its bytes are acknowledged, which can be long before the application reads them. So unless the
application's own `close` or a panic ends a connection, the application keeps it until it has read or stopped every stream.

| topic | while `Connection::is_closed` is true |
|---|---|
| input | Each stream with unread bytes or an unreported end gets one more `Readable`. A stream without a FIN stays `Pending` after its last byte. Held input waits for `admit` |
| output | It goes nowhere. A stream that is short of room gets `Stopped`, and its writes fail: keep reading it |
| the timer, `poll`, groups | They work as before. A message to the connection is `Undelivered` |
| `count_pending_input` | Keeps the connection for input that the application has consumed and not yet passed on |
| `unread_input_timeout` | After 20 s on one node without progress, the node discards the rest, logs a warning, and counts it in `abandoned_inputs_total`. Call `stop` for a stream that you do not read, or `remove` comes that much later |
| a drain | The connection moves. A drain that closes its remaining connections waits until the application has taken nothing for 4 s. If a stopping node discards input, `run_node` returns `Error::DiscardedInput` |
| `is_input_backpressured` | While it is true, such a drain waits for `unread_input_timeout` instead. Use it if a receiver takes your pending input in large, rare steps, as a TCP socket does, or may reconnect. A `close` meanwhile counts as discarded input |
