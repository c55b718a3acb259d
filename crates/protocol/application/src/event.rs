use crate::StreamId;

/// Something that happened on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A stream has new bytes, or has ended. The first event for a stream that the client opened
    /// announces it. The event is not repeated for bytes that the application leaves unconsumed,
    /// except once after [`admit`](crate::Connection::admit) and once after the connection's end.
    Readable(StreamId),
    /// A stream that was short of room has more.
    Writable(StreamId),
    /// The client sent STOP_SENDING. The sending side has been reset with the same code.
    Stopped {
        /// The stream that the client no longer reads.
        stream: StreamId,
        /// The client's application error code.
        error_code: u64,
    },
    /// The client raised its stream limit.
    StreamsAvailable,
    /// A datagram arrived.
    Datagram(&'a [u8]),
    /// The connection's timer expired, and is now clear.
    Timer,
}

/// Why a connection left a worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Removal {
    /// It was committed to another node, with the state that was last saved. If that node gives it
    /// back, it arrives like any other handoff.
    Moved,
    /// It ended. Streams that had not reported their end are incomplete.
    Closed(CloseReason),
}

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The client's application closed it.
    Client {
        /// The client's application error code.
        error_code: u64,
        /// The client's reason phrase. It is untrusted text.
        reason: String,
    },
    /// This node closed it: the application did, or a drain timed out.
    Server,
    /// Nothing arrived from the client within the idle timeout.
    IdleTimeout,
    /// Either side found a protocol error, or the client sent a stateless reset.
    TransportError,
    /// The application panicked.
    Panic,
}
