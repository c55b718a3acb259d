//! Fences an owner whose replies pass no router.
//!
//! Each item grants its sender a lease, which counts from the item's sending and is valid once the standby
//! has acknowledged it. The kernel drops the owner's replies after that. A successor sends nothing until
//! the lease of the last item that it has received must have ended. Only P3 depends on this.

use std::time::Duration;

use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use crate::machine::{OwnerMachine, ReplicaId};
use crate::timing::{HEARTBEAT_INTERVAL, MAX_CLOCK_STEP, MAX_LAG};

/// It outlasts the owner's timeout for its standby, and ends before the standby's for its owner.
pub const MIN_LEASE_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);
/// An owner continues without a standby that is later than this. A longer lease would only delay a takeover.
const MAX_LEASE_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_add(MAX_LAG);
/// The clocks of an owner and its standby differ in rate by less than one part in this many.
const CLOCK_RATE_DIVISOR: u32 = 8;

/// The lease for a standby whose items are repeated after `retry_timeout`. An item's header holds milliseconds.
pub(crate) fn compute_lease_duration(retry_timeout: Duration) -> Duration {
    let duration =
        (HEARTBEAT_INTERVAL + 3 * retry_timeout).clamp(MIN_LEASE_DURATION, MAX_LEASE_DURATION);
    Duration::from_millis(duration.as_millis() as u64)
}

/// The leases of one replica, on the owner's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct HeldLease {
    end: Instant,
}

impl HeldLease {
    /// Handles the acknowledgment, at `now`, of an item that was sent at `sent_at` with a lease of `duration`.
    pub fn handle_ack(&mut self, now: Instant, sent_at: Instant, duration: Duration) {
        let start = match Mutation::CountLeaseFromAck.is_active() {
            true => now,
            false => sent_at,
        };
        self.end = self.end.max(start + duration);
    }
}

/// The time until which the owner `machine` may send, given the `leases` of all its replicas.
pub fn compute_lease_end(
    now: Instant,
    machine: &OwnerMachine,
    leases: impl Iterator<Item = (ReplicaId, HeldLease)>,
) -> Instant {
    // A replica becomes eligible only through an item, and then waits for that item's lease.
    let ends = leases.map(|(id, lease)| match machine.may_take_over(id) {
        true => lease.end,
        false => now + MIN_LEASE_DURATION,
    });
    let end = match Mutation::UseLongestLease.is_active() {
        true => ends.max(),
        false => ends.min(),
    };
    end.unwrap_or(Instant::NEVER)
}

/// The leases that one replica has granted, in its running time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct GrantedLease {
    end: Instant,
}

impl GrantedLease {
    /// Records an item with a lease of `duration`. `running_time` can be one step older than its arrival.
    pub fn record_item(&mut self, running_time: Instant, duration: Duration) {
        if !duration.is_zero() && !Mutation::TakeOverWithinLease.is_active() {
            let margin = duration / CLOCK_RATE_DIVISOR + MAX_CLOCK_STEP;
            self.end = self.end.max(running_time + duration + margin);
        }
    }

    /// For how much longer the owner may send.
    pub fn measure_remainder(self, running_time: Instant) -> Duration {
        self.end - running_time
    }
}
