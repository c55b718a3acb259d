//! The admin API of a node: its messages, its mutual TLS channel and a blocking client.
//!
//! A node listens on the TCP port of its site address. It admits only clients with a node or admin
//! certificate of its own site. Each request and each response is one line of JSON.

mod channel;
mod client;
mod deadline_socket;
mod join;

pub use channel::{Channel, Protocol, SiteTls};
pub use client::{Client, Error};
pub use deadline_socket::DeadlineSocket;
pub use join::{JoinRequest, JoinResponse};
pub use quic_handoff_admin_messages::*;
