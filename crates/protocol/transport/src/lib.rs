//! A sans-IO QUIC v1 server transport whose connections can be frozen and restored.
//!
//! It implements RFC 9000, 9001, 9002 and 9221 for servers. It has no sockets, threads or clock:
//! each call takes a [`Context`] with the time, randomness and buffers of the calling worker.
//!
//! [`accept_datagram`] creates a [`Connection`]. A handoff takes it through these types:
//!
//! ```text
//! source: Connection ─freeze─► Frozen ─encode─► snapshot    (or ─resume─► Connection)
//! target: snapshot ─restore─► Prepared ─activate─► Connection
//! ```

mod accept;
mod buffer;
pub mod codec;
mod config;
mod connection;
mod context;
mod crypto;
mod datagrams;
mod deadline;
mod error;
pub mod frame;
mod packet;
mod parameters;
mod prefetch;
mod range_set;
mod recovery;
mod streams;
mod tls;
mod token;

pub use accept::{Acceptance, Admission, accept_datagram, write_stateless_reset};
pub use buffer::BufferPool;
pub use config::{ConfigError, ServerConfig};
pub use connection::{
    CloseReason, Connection, Event, Frozen, LazyConnection, LoggedState, PendingProbe, Prepared,
    ReplayedTransport, Transmit, format_qlog_header,
};
pub use context::{ConnectionIdIssuer, Context};
pub use crypto::{DerivedKeys, SiteKey};
pub use error::{ErrorCode, TransportError};
pub use packet::{DatagramHeader, PacketKind};
pub use prefetch::{prefetch_prefix, prefetch_value};
pub use quic_handoff_types::{DatagramError, Incoming, StreamError};
pub use recovery::{CongestionController, PacketNumbers, RecoveryConfig};
pub use streams::{CopyProgress, RetainedStreams, StreamConfig, StreamCopy};
pub use tls::{ClientAuthentication, Identity, TlsSettings};
