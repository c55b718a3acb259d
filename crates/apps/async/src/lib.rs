//! Asynchronous request handlers on tokio, whose connections move between nodes.
//!
//! Implement [`Server`]. Before a connection or its [`Group`] moves, the node stops starting
//! handlers and waits for the running ones, while datagrams and ticks continue. So each handler runs
//! once, on one node. Waiting requests, unsent replies and the state move with the connection.
//!
//! ```
//! use quic_handoff_async::{Bytes, Descriptor, Result, Server, Session};
//!
//! #[derive(Clone)]
//! struct Shop;
//!
//! impl Server for Shop {
//!     /// The number of purchases.
//!     type State = u64;
//!     type Group = ();
//!
//!     fn describe(&self) -> Descriptor {
//!         Descriptor::new("shop", b"shop/1")
//!     }
//!
//!     async fn handle_request(&self, session: &Session<Self>, item: Bytes) -> Result<Vec<u8>> {
//!         tokio::time::sleep(std::time::Duration::from_millis(150)).await;
//!         session.with_state(|purchase_count| *purchase_count += 1);
//!         Ok([b"sold ", &item[..]].concat())
//!     }
//! }
//! ```

mod application;
mod context;
mod group;
mod group_driver;
mod output;
mod pause;
mod saved_state;
mod server;
mod session;
mod session_driver;
mod streams;
mod tasks;

pub use application::{AsyncApplication, SessionState, create_factory};
pub use group::{Group, GroupHandle, Members};
pub use quic_handoff_application::{Bytes, ConnectionKey, Descriptor};
pub use server::{ClientInfo, Error, Limits, Result, Server, error_code};
pub use session::Session;
