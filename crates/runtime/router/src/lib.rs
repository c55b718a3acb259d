//! The router: it tunnels each client datagram to the worker that its connection ID names, and
//! sends the nodes' replies from the service address.
//!
//! It needs no state for a connection, so any router can be killed at any time. [`Forwarder`] has
//! the decisions and no I/O, and [`run_router`] runs one on each worker thread.

mod active_workers;
mod counters;
mod drain;
mod forwarder;
mod pressure;
mod process;
mod recent_clients;
mod replay;
mod rerouting;
mod stop;

pub use counters::{Counter, Counters};
pub use drain::{BalancerView, RouterDrain};
pub use forwarder::Forwarder;
pub use process::{RunningRouter, run_router, take_over_router};
pub use stop::BalancerTimeoutError;
