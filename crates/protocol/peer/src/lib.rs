//! The channel between two workers, without sockets or clocks.
//!
//! A worker has one [`PeerChannel`]. For each node it holds the link key and a [`PeerPath`], with the
//! round-trip estimate and the congestion window. Every protocol uses one of three services:
//!
//! | service | use |
//! |---|---|
//! | datagram | [`PeerChannel::send`] |
//! | request with retries | [`PeerChannel::start_request`], [`RetryTimer`], [`PeerChannel::send_attempt`] |
//! | ordered stream | [`StreamSender`], [`StreamReceiver`] |
//!
//! A protocol owns its timers and streams, so dropping one cancels it. Whatever a timeout sends is
//! charged to the worker's recovery budget, by its [`Priority`].

mod channel;
mod compat;
mod link;
mod message;
mod path;
mod reliability;
mod retry;
mod route;
mod stream;

pub use channel::PeerChannel;
pub use compat::PROTOCOL_VERSION;
pub use link::{Peer, SEAL_OVERHEAD};
pub use message::{ApplicationMessage, Kind, PAYLOAD_HEADER_SIZE, Payload, Protocol};
pub use path::{MAX_RETRY_TIMEOUT, MIN_RETRY_TIMEOUT, PeerPath};
pub use reliability::{ReceivedSet, Sender, StreamAck};
pub use retry::{MAX_RETRY_INTERVAL, RetryTimer};
pub use route::{PeerOutput, Priority, Route, get_relayed_route, list_routes};
pub use stream::{Segment, StreamKind, StreamMessage, StreamReceiver, StreamSender};
