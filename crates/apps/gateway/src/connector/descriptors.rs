//! Shares the process's descriptor limit, so that backend sockets never crowd out links.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};

/// The log, the signals, the metrics and handover listeners, and the 48 spares of all listeners.
const PROCESS_DESCRIPTOR_COUNT: u64 = 64;
/// A worker's ports, epoll instance and mailbox, and its channel in a handover.
const WORKER_DESCRIPTOR_COUNT: u64 = 7;
/// Enough for the links of two small nodes, and a stream.
const MIN_SOCKET_COUNT: u64 = 5;

/// What the workers of a connector have open.
pub(super) struct DescriptorBudget {
    fixed_count: u64,
    socket_count: AtomicU64,
    link_count: AtomicU64,
    /// A node that restarts finds the descriptors of its links still free.
    peak_link_count: AtomicU64,
}

pub(super) fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

impl DescriptorBudget {
    pub fn new(worker_count: u8) -> Self {
        Self {
            fixed_count: PROCESS_DESCRIPTOR_COUNT
                + WORKER_DESCRIPTOR_COUNT * u64::from(worker_count),
            socket_count: 0.into(),
            link_count: 0.into(),
            peak_link_count: 0.into(),
        }
    }

    /// The most backend sockets. It leaves room for handshakes and for the links of a new node.
    pub fn compute_socket_limit(&self) -> u64 {
        let limit = get_descriptor_limit();
        let spare_count = (limit / 8).min(16) + limit.saturating_sub(1 << 15) / 64;
        limit.saturating_sub(self.fixed_count + self.peak_link_count.load(Relaxed) + spare_count)
    }

    /// Fails if the limit leaves too few descriptors for a connector that starts without sockets.
    pub fn check_start(&self) -> Result<()> {
        let limit = get_descriptor_limit();
        ensure!(
            self.compute_socket_limit() >= MIN_SOCKET_COUNT,
            "the limit of {limit} open files leaves no room for backend sockets, because the connector itself needs {}; raise it (LimitNOFILE, `ulimit -n`)",
            self.fixed_count
        );
        Ok(())
    }

    /// Fails if the sockets of a handover leave too few descriptors for the process to serve.
    pub fn check_takeover(&self) -> Result<()> {
        let needed_count =
            self.fixed_count + self.socket_count.load(Relaxed) + self.link_count.load(Relaxed);
        let limit = get_descriptor_limit();
        ensure!(
            needed_count <= limit,
            "the new process needs {needed_count} open files, but its descriptor limit is {limit}; raise it (LimitNOFILE, `ulimit -n`)"
        );
        Ok(())
    }

    pub fn has_room_for_socket(&self) -> bool {
        self.socket_count.load(Relaxed) < self.compute_socket_limit()
    }

    pub fn add_socket(&self) {
        self.socket_count.fetch_add(1, Relaxed);
    }

    pub fn remove_socket(&self) {
        self.socket_count.fetch_sub(1, Relaxed);
    }

    pub fn add_link(&self) {
        let count = self.link_count.fetch_add(1, Relaxed) + 1;
        self.peak_link_count.fetch_max(count, Relaxed);
    }

    pub fn remove_link(&self) {
        self.link_count.fetch_sub(1, Relaxed);
    }
}
