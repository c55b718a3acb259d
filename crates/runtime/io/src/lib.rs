//! The Linux I/O that nodes, routers and tools share: batched UDP, readiness polling, the monotonic
//! clock, and the endpoints for supervisors.
//!
//! A thread owns its [`UdpSocket`]s, one [`ReceiveBatch`], a [`SendQueue`] for each socket, and a
//! [`Poller`]. In the steady state none of them allocates.
#![allow(unsafe_code, reason = "this crate wraps system calls")]

mod clock;
mod descriptors;
mod http;
mod listeners;
mod moderation;
mod monitoring;
mod poller;
mod process;
mod receive;
mod registry_file;
mod reporter;
mod routes;
mod send;
mod socket;
mod system;
mod tcp_info;
mod tcp_server;
mod timer;
mod watched_process;
mod xdp;

pub use clock::{read_clock, read_thread_cpu_time};
pub use descriptors::{open_with_reserve, raise_open_file_limit, reserve_descriptors};
pub use http::{HttpRequest, HttpResponse, serve_http_request};
pub use listeners::{check_listener_address, have_overlap};
pub use moderation::Moderator;
pub use monitoring::{Monitored, serve_monitoring, start_monitoring_server};
pub use poller::{Poller, Waker};
pub use process::{
    SmallPageGuard, disable_core_dumps, disable_transparent_huge_pages, is_supervised,
    notify_supervisor, read_program_id,
};
pub use receive::{Datagram, ReceiveBatch};
pub use registry_file::RegistryFile;
pub use reporter::{Reporter, send_heartbeats};
pub use routes::RouteTable;
pub use send::{SendCounters, SendQueue};
pub use socket::{SocketOptions, UdpSocket, count_receive_drops};
pub use tcp_info::{count_received_segments, count_unacknowledged_bytes};
pub use tcp_server::{ConnectionSlot, TcpServer, bind_listener};
pub use timer::Timer;
pub use watched_process::WatchedProcess;
pub use xdp::XdpSender;
