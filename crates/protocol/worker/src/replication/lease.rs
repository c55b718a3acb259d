//! Applies the owner's lease to the worker's direct replies.

use std::time::Duration;

use quic_handoff_replication::MIN_LEASE_DURATION;
use quic_handoff_types::{ConnectionKey, Instant, timing};

use crate::output::Output;

/// How long packets that have missed a lease wait for the next. An acknowledgment or a vote normally starts
/// that much sooner, and the COMMIT of their connections waits for them.
const MAX_SUSPENSION: Duration = timing::MAX_STALL.checked_div(2).unwrap();

/// While the lease runs, it is the egress deadline. Afterwards the gate holds the packets of protected
/// connections, and the deadline is only that of a lease which the next entry could start.
#[derive(Default)]
pub(crate) struct Lease {
    /// `None` if the worker uses no lease.
    end: Option<Instant>,
    egress_deadline: Instant,
    is_expired: bool,
    /// While packets that have missed a lease are suspended, the time at which they are dropped.
    suspension_end: Option<Instant>,
    /// Replaced connections whose packets up to `output_mark` may wait in the kernel, as for a neighbor's
    /// address. The deadline stays in the past until the kernel has dropped those.
    replaced_keys: Vec<ConnectionKey>,
    output_mark: u64,
}

impl Lease {
    /// Whether the packets of protected connections must wait for the next entry, which renews the lease.
    #[inline]
    pub(crate) fn is_expired(&self) -> bool {
        self.is_expired
    }

    pub(crate) fn set_end(&mut self, now: Instant, end: Instant, output: &mut impl Output) {
        self.end = Some(end);
        self.poll(now, output);
    }

    /// Lets no packet leave that the replaced connections `keys` have already sent.
    pub(crate) fn discard_packets(&mut self, keys: &[ConnectionKey], output: &mut impl Output) {
        if self.end.is_some() {
            self.discard_datagrams(output);
            self.replaced_keys.extend(keys);
            self.output_mark = output.mark_output();
        }
    }

    fn discard_datagrams(&mut self, output: &mut impl Output) {
        self.suspension_end = None;
        output.discard_client_datagrams();
    }

    /// Call it before the connections send. A packet that comes earlier is delayed at worst.
    #[inline]
    pub(crate) fn poll(&mut self, now: Instant, output: &mut impl Output) {
        let Some(end) = self.end else {
            return;
        };
        let was_expired = std::mem::replace(&mut self.is_expired, end <= now);
        if !self.replaced_keys.is_empty() {
            // Rejected datagrams would keep the sockets from becoming empty.
            self.discard_datagrams(output);
        } else if !self.is_expired {
            if self.suspension_end.take().is_some() {
                output.resume_client_datagrams();
            }
        } else if !was_expired || self.egress_deadline <= now {
            // QUIC would not repeat their DATAGRAM frames. The thread has paused, so their time starts again.
            output.suspend_client_datagrams();
            self.suspension_end = Some(now + MAX_SUSPENSION);
        } else if self.suspension_end.is_some_and(|end| end <= now) {
            self.discard_datagrams(output);
        }
        while (self
            .replaced_keys
            .pop_if(|key| output.poll_output(*key, self.output_mark)))
        .is_some()
        {}
        self.egress_deadline = match self.is_expired {
            _ if !self.replaced_keys.is_empty() => Instant::default(),
            true => now + MIN_LEASE_DURATION,
            false => end,
        };
        output.set_egress_deadline(self.egress_deadline);
    }
}
