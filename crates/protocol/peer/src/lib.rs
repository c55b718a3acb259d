//! What every protocol between two workers builds on, without sockets or clocks.
//!
//! - [`Links`] holds the key of each pair of nodes, and encrypts messages under it.
//! - [`Backoff`] and [`list_routes`] repeat a message, at first directly and then through relays.
//! - [`Sender`], [`ReceivedSet`] and [`Window`] deliver a numbered sequence of messages.

mod backoff;
mod link;
mod message;
mod reliability;
mod route;

pub use backoff::{
    Backoff, MIN_REDUNDANCY_RTT, MIN_REPEAT_INTERVAL, get_relayed_route, list_routes,
};
pub use link::{Links, Peer, SEAL_OVERHEAD};
pub use message::{ApplicationMessage, Kind, PAYLOAD_HEADER_SIZE, Payload, Protocol};
pub use reliability::{ReceivedSet, Sample, Sender, Window};
pub use route::{PeerOutput, Route};
