//! Copies of the client datagrams whose node may have failed while their connection is alive.
//!
//! That holds for a datagram that is hashed, because its ID's issuer is gone, and for every datagram
//! after a long pause of the router, because a node may have drained and stopped meanwhile. Any other
//! node can find the owner, so a copy goes to one as soon as the first node misses a heartbeat.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{DecodedId, Incarnation, IngressId};
use quic_handoff_types::{Ecn, Instant};

/// A drain waits 5 s for a silent router. A gap of this length may have outlasted that.
const MIN_PAUSE: Duration = Duration::from_secs(4);
/// A router that has woken finds the stopped nodes within this time.
const STALE_TABLE_PERIOD: Duration = Duration::from_secs(2);
/// A node that has missed no heartbeat this long after a datagram was running when that arrived.
const COPY_LIFETIME: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 16 << 20;
/// Under loss some node is always overdue, and a copy would otherwise circulate for as long.
const MAX_SEND_COUNT: u8 = 3;

pub(crate) struct DatagramCopy {
    /// The process that the datagram was sent to.
    pub(crate) destination: Incarnation,
    pub(crate) id: DecodedId,
    pub(crate) ingress: IngressId,
    pub(crate) client_address: SocketAddr,
    pub(crate) ecn: Ecn,
    pub(crate) bytes: Box<[u8]>,
    /// How often the copy has been sent.
    pub(crate) send_count: u8,
}

impl DatagramCopy {
    fn compute_size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Default)]
pub(crate) struct DatagramCopies {
    /// Each copy and when it expires, oldest first.
    queue: VecDeque<(Instant, DatagramCopy)>,
    byte_count: usize,
    now: Option<Instant>,
    stale_table_end: Instant,
}

impl DatagramCopies {
    #[inline]
    pub(crate) fn advance_time(&mut self, now: Instant) {
        let previous = self.now.unwrap_or(now);
        self.now = Some(now.max(previous));
        if now - previous >= MIN_PAUSE {
            self.stale_table_end = now + STALE_TABLE_PERIOD;
        }
        while let Some((expires_at, _)) = self.queue.front()
            && (*expires_at <= now || self.byte_count > MAX_BYTES)
            && let Some((_, copy)) = self.queue.pop_front()
        {
            self.byte_count -= copy.compute_size();
        }
    }

    /// Whether the router has just returned from a long pause.
    #[inline]
    pub(crate) fn is_table_stale(&self) -> bool {
        self.now < Some(self.stale_table_end)
    }

    pub(crate) fn insert(&mut self, copy: DatagramCopy) {
        if copy.send_count >= MAX_SEND_COUNT {
            return;
        }
        self.byte_count += copy.compute_size();
        (self.queue).push_back((self.now.unwrap_or_default() + COPY_LIFETIME, copy));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Removes and returns the copies whose destination `is_suspect`, oldest first.
    pub(crate) fn take_copies(
        &mut self,
        is_suspect: impl Fn(Incarnation) -> bool,
    ) -> Vec<DatagramCopy> {
        let taken: VecDeque<_>;
        (taken, self.queue) = (self.queue.drain(..)).partition(|it| is_suspect(it.1.destination));
        (taken.into_iter().map(|(_, copy)| copy))
            .inspect(|copy| self.byte_count -= copy.compute_size())
            .collect()
    }
}
