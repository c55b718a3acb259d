//! The traits between a quic-handoff node and the application that it runs.
//!
//! A node creates one [`Application`] on each worker thread, and calls it with the events of that
//! worker's connections. The application keeps what it knows about a connection in an
//! [`Application::State`]. A handoff saves that state at the same instant as the stream offsets,
//! so each byte reaches the application exactly once, on one machine.

mod application;
mod connection;
mod delegate;
mod event;
mod group;
mod message;
mod metrics;

pub use application::{
    Application, CommitProgress, Connections, Descriptor, RestoreError, SettingsReloader,
    Unavailable, WorkerContext,
};
pub use bytes::Bytes;
pub use connection::{Connection, Direction, Shutdown};
pub use event::{CloseReason, Event, Removal};
pub use group::{Group, JoinError, MAX_GROUP_NAME_LENGTH, Members, Notice};
pub use message::{Address, Delivery, GroupError, MAX_MESSAGE_LENGTH, MessageId};
pub use metrics::{MetricFamily, MetricKind, Metrics};
pub use quic_handoff_types::{
    ConnectionKey, DatagramError, DatagramExpiry, Incoming, Instant, PathStatistics, ServerId,
    StreamError, StreamId, WorkerId,
};
