//! Finds the worker that owns a connection, without sockets or clocks.
//!
//! An [`OwnerLocator`] tries the layers of one cache in order: its own redirects, the issuer of the
//! connection ID, the worker with which owners register, and the default worker of each node.

mod cache;
mod config;
mod context;
mod host;
mod locator;
mod lookup;
mod placement;
mod redirect;
mod registry;
mod worker_index;

pub use cache::OwnerCache;
pub use config::LocatorConfig;
pub use context::LookupStatistics;
pub use host::LocatorHost;
pub use locator::OwnerLocator;
pub use lookup::{Member, Search, encode_registrations};
pub use placement::{generate_connection_key, get_first_position, get_position, select_worker};
pub use redirect::Redirect;
pub use worker_index::WorkerIndex;
