//! The decisions of a quic-handoff node, without sockets, threads or clocks.
//!
//! A node is one controller and a [`Worker`] for each core. They do no I/O,
//! so the threaded runtime and the simulator run the same code.

pub mod controller;
mod socket_pool;
mod worker;

pub use socket_pool::{SendSockets, SocketPool};
pub use worker::{
    CloseCounts, Command, ConnectionSummary, Counters, GroupSummary, JoinTarget, LossCheck,
    LossResult, NodeShared, Output, PathCheck, PathResult, ReplyMode, Status, Usage, Worker,
    WorkerConfig, WorkerLimits,
};
