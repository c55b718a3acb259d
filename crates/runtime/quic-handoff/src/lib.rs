//! A QUIC server whose live connections move between machines, with unmodified clients.
//!
//! Implement [`Application`], and pass a function that creates it to [`run_node`]. The result is a
//! node that `quic-handoff drain` and the other commands operate like the built-in one.
//!
//! ```no_run
//! use quic_handoff::{Application, Connection, Descriptor, Event, RestoreError};
//!
//! /// Answers each datagram with the number of datagrams so far.
//! struct Counter;
//!
//! impl Application for Counter {
//!     type State = u64;
//!
//!     fn describe(&self) -> Descriptor {
//!         Descriptor::new("counter", b"counter/1")
//!     }
//!
//!     fn accept(&mut self, _connection: &mut dyn Connection) -> u64 {
//!         0
//!     }
//!
//!     fn handle_event(&mut self, count: &mut u64, connection: &mut dyn Connection, event: Event) {
//!         if let Event::Datagram(_) = event {
//!             *count += 1;
//!             let _ = connection.send_datagram(&[&count.to_be_bytes()]);
//!         }
//!     }
//!
//!     fn save(&self, count: &u64, output: &mut Vec<u8>) {
//!         output.extend(count.to_be_bytes());
//!     }
//!
//!     fn restore(&self, _version: u32, bytes: &[u8]) -> Result<u64, RestoreError> {
//!         Ok(u64::from_be_bytes(bytes.try_into()?))
//!     }
//! }
//!
//! fn main() -> Result<(), quic_handoff::Error> {
//!     quic_handoff::run_node("node-1.toml".as_ref(), |_context| Ok(Counter))
//! }
//! ```

mod admin_api;
mod admission;
mod application_metrics;
mod connection_requests;
mod control;
mod error;
mod exit_proof;
#[cfg(feature = "failpoints")]
mod failpoints;
mod logging;
mod mailbox;
mod metrics;
mod node;
mod peer_link;
mod process;
mod reporter;
mod settings;
mod shared;
mod state_files;
mod takeover;
mod worker;

#[doc(hidden)]
pub use application_metrics::{encode_metrics, list_application_metrics};
pub use error::{ApplicationError, Error};
pub use exit_proof::prove_exit;
pub use logging::{
    LOG_FILTER_VARIABLE, LOG_FORMAT_VARIABLE, install_default_subscriber, install_log_subscriber,
};
pub use node::{Node, NodeHandle};
pub use process::{run_node, take_over_node};
pub use quic_handoff_admin as admin;
pub use quic_handoff_application::*;
pub use quic_handoff_config as config;
