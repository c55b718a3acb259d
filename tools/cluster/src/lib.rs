//! Runs a quic-handoff site as local processes, for demos, benchmarks and tests.
//!
//! [`Cluster::start`] does everything. To edit the configuration first, call
//! [`SiteLayout::generate`] and then [`Cluster::launch`]. No process outlives its parent, even if
//! the parent is killed with SIGKILL.

mod cluster;
mod description;
mod layout;
mod member;
mod namespace;
mod ports;
mod process;
mod threads;
mod veth;

pub use cluster::Cluster;
pub use description::{ClusterDescription, NodeDescription, RouterDescription};
pub use layout::{ClusterOptions, SERVER_NAME, SiteLayout};
pub use member::Member;
pub use namespace::{Namespace, run_in_new_namespace, run_script};
pub use ports::PortRange;
pub use process::{
    ResourceUsage, measure_process_usage, receive_notification, spawn_dependent_process,
};
pub use threads::{ProcessThread, ThreadTimes};
pub use veth::VethNetwork;
