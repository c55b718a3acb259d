//! The backend's datagrams that wait for a frozen connection, or for room in its queue. They
//! enter that queue with their age, and expire there.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_application::{Connection, ConnectionKey, DatagramExpiry, Instant};

use crate::protocol::{DatagramQueue, DropCounts, DropReason};

const MAX_BYTES: usize = 4 << 20;
/// The least time between attempts to empty the queues.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Backlog {
    datagrams: DatagramQueue,
    is_path_too_slow: bool,
}

#[derive(Default)]
pub(super) struct Backlogs {
    queues: BTreeMap<ConnectionKey, Backlog>,
    retry_at: Instant,
    pub drops: DropCounts,
}

impl Backlogs {
    /// Sends `payload` behind the waiting datagrams. `connection` is `None` while it is frozen.
    #[inline]
    pub fn send_datagram(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        connection: Option<&mut dyn Connection>,
        payload: &[u8],
    ) {
        if let Some(connection) = connection
            && !self.queues.contains_key(&key)
            && try_send(connection, payload, Duration::ZERO, &mut self.drops)
        {
            return;
        }
        let dropped_count =
            (self.queues.entry(key).or_default().datagrams).push(now, payload, MAX_BYTES);
        self.drops.add(DropReason::QueueFull, dropped_count);
    }

    /// The connections for which [`resume`](Self::resume) is due.
    pub fn list_due_keys(&mut self, now: Instant) -> Vec<ConnectionKey> {
        if now < self.next_timeout() {
            return Vec::new();
        }
        self.retry_at = now + RETRY_INTERVAL;
        self.queues.keys().copied().collect()
    }

    pub fn next_timeout(&self) -> Instant {
        match self.queues.is_empty() {
            true => Instant::NEVER,
            false => self.retry_at,
        }
    }

    /// Sends the waiting datagrams that fit.
    pub fn resume(&mut self, connection: &mut dyn Connection) {
        let Some(backlog) = self.queues.get_mut(&connection.key()) else {
            return;
        };
        // `list_due_keys` keeps it current while any datagram waits.
        let now = self.retry_at - RETRY_INTERVAL;
        while let Some((arrival_time, payload)) = backlog.datagrams.peek() {
            if !try_send(connection, payload, now - arrival_time, &mut self.drops) {
                backlog.is_path_too_slow = connection.path_statistics().is_too_slow;
                return;
            }
            backlog.datagrams.pop();
        }
        self.queues.remove(&connection.key());
    }

    /// Returns the datagrams that are worth passing to another owner. They would lose their age on
    /// the way, so a path that is too slow gets none: the connection's own queue is full.
    pub fn remove(&mut self, key: ConnectionKey) -> DatagramQueue {
        let backlog = self.queues.remove(&key).unwrap_or_default();
        if backlog.is_path_too_slow {
            self.drops.add(DropReason::Expired, backlog.datagrams.len());
            return DatagramQueue::default();
        }
        backlog.datagrams
    }
}

/// Returns `false` if the datagram must wait.
#[inline]
fn try_send(
    connection: &mut dyn Connection,
    payload: &[u8],
    age: Duration,
    drops: &mut DropCounts,
) -> bool {
    let has_capacity = connection.has_datagram_capacity(payload.len());
    let expiry = DatagramExpiry::OnSlowPath { age };
    if has_capacity
        && connection
            .send_datagram_with_expiry(&[payload], expiry)
            .is_err()
    {
        drops.add(DropReason::TooLong, 1);
    }
    has_capacity
}
