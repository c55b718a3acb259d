//! The backend's datagrams on their way to one client, in order across a handoff.
//!
//! The previous owner returns the datagrams that reached it too late. Those and newer ones wait until
//! it has answered a barrier that follows the last of them. So only one node at a time has
//! datagrams to return, however soon the next handoff follows.

use quic_handoff_application::{ConnectionKey, Instant};
use serde::{Deserialize, Serialize};

use super::LinkId;
use crate::protocol::{DatagramQueue, DropCounts, DropReason, Frame, Output};

/// The datagram bytes in each queue of a client whose connection is between two nodes.
const MAX_HELD_BYTES: usize = 4 << 20;

/// The link that is attached, and its output.
pub(super) type Attached<'a> = Option<(LinkId, &'a mut Output)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Downlink {
    /// The attached node has returned a datagram, so it no longer runs the connection.
    pub is_frozen: bool,
    /// The link that has got datagrams since its last barrier.
    pub used_link: Option<LinkId>,
    /// The link whose answer to a barrier is awaited.
    pub barrier_link: Option<LinkId>,
    /// Few sessions hold datagrams at a time.
    queues: Option<Box<Queues>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Queues {
    returned: DatagramQueue,
    newer: DatagramQueue,
}

impl Downlink {
    /// Sends a datagram on the attached link, or holds it.
    pub fn send_datagram(
        &mut self,
        key: ConnectionKey,
        (payload, is_returned): (&[u8], bool),
        attached: Attached<'_>,
        drops: &mut DropCounts,
    ) {
        if let Some((link, output)) = attached
            && !self.is_frozen
            && self.barrier_link.is_none()
        {
            self.used_link = Some(link);
            return output.push(key, Frame::Datagram(payload));
        }
        let Queues { returned, newer } = &mut **self.queues.get_or_insert_default();
        let queue = if is_returned { returned } else { newer };
        let dropped_count = queue.push(Instant::default(), payload, MAX_HELD_BYTES);
        drops.add(DropReason::QueueFull, dropped_count);
    }

    /// Sends the held datagrams unless they must wait longer.
    pub fn release_datagrams(&mut self, key: ConnectionKey, attached: Attached<'_>) {
        let is_ready = !self.is_frozen && self.barrier_link.is_none();
        if let Some((link, output)) = attached
            && let Some(mut queues) = self.queues.take_if(|_| is_ready)
        {
            for payload in queues.returned.take_all().chain(queues.newer.take_all()) {
                self.used_link = Some(link);
                output.push(key, Frame::Datagram(&payload));
            }
        }
    }

    pub fn count_held_datagrams(&self) -> usize {
        (self.queues.as_ref()).map_or(0, |queues| queues.returned.len() + queues.newer.len())
    }
}
