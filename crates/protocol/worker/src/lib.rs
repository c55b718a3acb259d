//! One thread's share of a node: its connections, their application, and their handoffs.
//!
//! A [`Worker`] does no I/O, so the threaded runtime and the simulator run the same code. Each module
//! imports only from those below it in this table.
//!
//! | module | job |
//! |---|---|
//! | `worker` | owns the others, dispatches records and commands, and polls in order |
//! | `ingress` | delivers a client datagram, or forwards, holds or resets it |
//! | `transfer` | freezes, restores and activates connections and groups |
//! | `groups`, `admission` | groups and joins; handshakes |
//! | `connections` | the connection table, timers, the run queue, and calls of the application |
//! | `forwarding`, `load` | packets and probes for other workers; the meter of CPU time |
//! | `replication` | which units the log protects, and the output that waits for the standby |
//! | `egress` | the path of every datagram that leaves |
//! | `packet`, `output`, `config` | a client datagram; the effects on the owner; settings |

mod admission;
mod config;
mod connections;
mod egress;
mod forwarding;
mod groups;
mod ingress;
mod load;
mod output;
mod packet;
mod replication;
mod transfer;
mod worker;

pub use config::WorkerConfig;
pub use egress::{SendSockets, SocketPool};
pub use groups::GroupSummary;
pub use output::Output;
pub use worker::{ConnectionSummary, NodeShared, Page, Worker};
