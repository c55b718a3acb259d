//! Decides whether panics have closed so many connections of a node that its application is broken.

use std::cell::Cell;
use std::time::Duration;

use super::POLL_INTERVAL;
use crate::Node;

/// The application is broken if panics close this many connections, and one in this many arrivals.
const MIN_PANIC_COUNT: u64 = 2;
const PANIC_SHARE_DIVISOR: u64 = 8;
/// During a drain, the share refers to at least this many arrivals. Otherwise two connections of
/// one client could fail the upgrade of a large node by arriving first.
const MIN_SAMPLE_SIZE: u64 = 64;

/// Watches one node. Later arrivals do not reverse its verdict.
#[derive(Default)]
pub(super) struct PanicMonitor {
    is_limit_exceeded: Cell<bool>,
}

impl PanicMonitor {
    /// Whether the limit is exceeded during a drain of `connection_count` connections to `node`.
    /// It does not wait for a busy worker, whose panics a later call counts.
    pub(super) fn poll_during_drain(&self, node: &Node, connection_count: u64) -> bool {
        self.update_verdict(node, POLL_INTERVAL, connection_count.min(MIN_SAMPLE_SIZE))
    }

    /// Describes the connections that panics have closed, if they are too many for a client's own doing.
    pub(super) fn describe_panics(&self, node: &Node) -> Option<String> {
        (self.update_verdict(node, Duration::MAX, 0))
            .then(|| describe_panic_count(node.count_connection_panics()))
    }

    fn update_verdict(&self, node: &Node, timeout: Duration, min_sample_size: u64) -> bool {
        node.refresh_status(timeout);
        let panic_count = node.count_connection_panics();
        // Only `count_arrivals` waits for each worker.
        if panic_count >= MIN_PANIC_COUNT.max(min_sample_size / PANIC_SHARE_DIVISOR)
            && panic_count >= node.count_arrivals() / PANIC_SHARE_DIVISOR
        {
            self.is_limit_exceeded.set(true);
        }
        self.is_limit_exceeded.get()
    }
}

/// Like [`PanicMonitor::describe_panics`], for the sum of two nodes that each connection has passed.
pub(super) fn describe_combined_panics(interim: &Node, successor: &Node) -> Option<String> {
    let panic_count = interim.count_connection_panics() + successor.count_connection_panics();
    (panic_count >= MIN_PANIC_COUNT
        && panic_count
            >= interim.count_arrivals().max(successor.count_arrivals()) / PANIC_SHARE_DIVISOR)
        .then(|| describe_panic_count(panic_count))
}

fn describe_panic_count(panic_count: u64) -> String {
    format!("panics of the new process's application closed {panic_count} connections")
}
