//! Puts unmodified TCP, UDP and HTTP/1.1 programs behind a quic-handoff site.
//!
//! ```text
//! client --QUIC--> node: Gateway --link--> Connector --TCP, UDP--> backend
//! ```
//!
//! The [`Connector`](connector::Connector) holds the backend's sockets, so they stay the same when
//! the client's connection moves. The [`Gateway`] application saves the bytes that the connector
//! has not confirmed, and resumes by stream offset on the next node. Both are free of I/O; their
//! sockets are behind the [`Network`](application::Network) and [`Backend`](connector::Backend)
//! traits. `docs/gateway.md` is the manual.

pub mod application;
mod config;
pub mod connector;
mod link;
mod pacer;
pub mod protocol;

pub use application::{Gateway, GatewayFactory, HttpProxy};
pub use config::{
    AuthorizationSettings, BackendRange, ConnectorConfig, ConnectorEntry, DynamicConnectors,
    GatewaySettings, HttpRoute, Route,
};

/// The ALPN protocol of a local gateway site.
pub const DEFAULT_PROTOCOL: &str = "gateway/1";
