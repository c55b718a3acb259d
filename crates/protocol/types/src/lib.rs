//! Identifiers, time and other values shared by the quic-handoff crates.

mod arrival_intervals;
mod chunked_vec;
mod client_response;
mod cost;
mod identifiers;
mod keyring_fingerprints;
pub mod mutation;
mod packet;
mod path;
mod purpose;
mod replay_window;
mod reply_mode;
mod secret_bytes;
mod sharded_map;
mod stream;
mod time;
mod timer_wheel;
pub mod timing;

pub use arrival_intervals::{ArrivalIntervals, OutageDetector};
pub use chunked_vec::ChunkedVec;
pub use client_response::ClientResponse;
pub use cost::{Cost, NodeLoad};
pub use identifiers::{ConnectionKey, ServerId, StreamId, WorkerId};
pub use keyring_fingerprints::KeyringFingerprints;
pub use packet::{ConnectionId, Ecn, ResetToken};
pub use path::{DatagramExpiry, PathStatistics};
pub use purpose::{Purpose, PurposeCounts};
pub use replay_window::ReplayWindow;
pub use reply_mode::ReplyMode;
pub use secret_bytes::SecretBytes;
pub use sharded_map::ShardedMap;
pub use stream::{DatagramError, Incoming, StreamError};
pub use time::Instant;
pub use timer_wheel::TimerWheel;

/// The cryptographically secure generator that protocol logic takes as an argument. A process
/// seeds it from the operating system, and a simulation from its seed.
pub type Random = rand::rngs::StdRng;
