//! Path MTU discovery ([RFC 9000 §14.3](https://www.rfc-editor.org/rfc/rfc9000#section-14.3),
//! [RFC 8899](https://www.rfc-editor.org/rfc/rfc8899)). Sizes are UDP payload sizes.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::Instant;

/// The size that every QUIC path supports.
pub(super) const BASE_MTU: u16 = 1200;
/// MAX_PROBES ([RFC 8899 §5.1.2](https://www.rfc-editor.org/rfc/rfc8899#section-5.1.2)).
const MAX_LOST_PROBES: u8 = 3;
/// This many loss events of large packets, with none of their size acknowledged in between, are a black hole.
const BLACK_HOLE_LOSS_COUNT: u8 = 3;
/// The search ends when it can gain less than this.
const MIN_SEARCH_STEP: u16 = 20;
/// PMTU_RAISE_TIMER ([RFC 8899 §5.1.1](https://www.rfc-editor.org/rfc/rfc8899#section-5.1.1)).
const SEARCH_INTERVAL: Duration = Duration::from_secs(600);

/// Probes the largest permitted size first, which most paths support, and then bisects.
#[derive(Clone, Copy, Debug)]
pub(super) struct MtuDiscovery {
    /// `BASE_MTU <= current <= search_limit <= min(local_limit, peer_limit)`.
    current: u16,
    search_limit: u16,
    local_limit: u16,
    peer_limit: u16,
    lost_probe_count: u8,
    suspicious_loss_count: u8,
    /// The smallest of the sizes that those loss events suspect.
    suspicious_size: u16,
    /// After a handoff, the largest size that is known to reach the client from this owner. One loss
    /// of a larger packet is a black hole. Otherwise it is `u16::MAX`.
    trusted_size: u16,
    /// One more than the number of the latest packet that exceeded it, or 0.
    trial_end_number: u64,
    /// Whether a DATAGRAM frame has needed more than [`BASE_MTU`]. One loss then lowers nothing, because
    /// a false alarm would drop such frames.
    has_long_datagrams: bool,
    /// Whether such a connection has lost a packet above `trusted_size`, which only probes and those
    /// frames then exceed.
    is_trial_lost: bool,
    is_probe_in_flight: bool,
    next_search_at: Instant,
}

impl MtuDiscovery {
    pub fn new(now: Instant, local_limit: u16, peer_limit: u16) -> Self {
        let (local_limit, peer_limit) = (local_limit.max(BASE_MTU), peer_limit.max(BASE_MTU));
        Self {
            current: BASE_MTU,
            search_limit: local_limit.min(peer_limit),
            local_limit,
            peer_limit,
            lost_probe_count: 0,
            suspicious_loss_count: 0,
            suspicious_size: u16::MAX,
            trusted_size: u16::MAX,
            trial_end_number: 0,
            has_long_datagrams: false,
            is_trial_lost: false,
            is_probe_in_flight: false,
            next_search_at: now + SEARCH_INTERVAL,
        }
    }

    pub fn set_peer_limit(&mut self, peer_limit: u64) {
        self.peer_limit = peer_limit.clamp(BASE_MTU.into(), u16::MAX.into()) as u16;
        self.search_limit = self.get_limit();
        self.current = self.current.min(self.search_limit);
    }

    pub fn restart(&mut self, now: Instant) {
        *self = Self::new(now, self.local_limit, self.peer_limit);
    }

    #[inline]
    pub fn current(&self) -> u16 {
        self.current
    }

    /// The size of the probe to send now.
    #[inline]
    pub fn poll_probe(&mut self, now: Instant) -> Option<u16> {
        if now >= self.next_search_at {
            self.next_search_at = now + SEARCH_INTERVAL;
            self.search_limit = self.get_limit();
        }
        if self.is_trial_lost && !self.is_probe_in_flight {
            Some(self.current)
        } else if self.is_probe_in_flight || self.search_limit - self.current < MIN_SEARCH_STEP {
            None
        } else if self.search_limit == self.get_limit() {
            Some(self.search_limit)
        } else {
            Some(self.current.midpoint(self.search_limit))
        }
    }

    pub fn on_probe_sent(&mut self) {
        self.is_probe_in_flight = true;
    }

    #[inline]
    pub fn on_packet_acked(&mut self, size: u16, is_probe: bool) {
        if is_probe {
            self.is_probe_in_flight = false;
            self.lost_probe_count = 0;
            self.current = size.clamp(self.current, self.search_limit);
        }
        if size >= self.suspicious_size.min(self.current) {
            self.clear_suspicion();
        }
    }

    #[inline]
    pub fn on_packet_sent(&mut self, number: u64, size: u16) {
        if size > self.trusted_size {
            self.trial_end_number = number + 1;
        }
    }

    /// `trusted_size` while a larger packet awaits its ACK or is lost, and otherwise no limit.
    #[inline]
    pub fn get_trial_limit(&self, largest_acked: Option<u64>) -> u16 {
        match self.is_trial_lost
            || largest_acked.map_or(0, |number| number + 1) < self.trial_end_number
        {
            true => self.trusted_size,
            false => u16::MAX,
        }
    }

    /// Notes that `size` reaches the client from this owner, or must be assumed to.
    #[inline]
    pub fn trust_size(&mut self, size: u16) {
        if size > self.trusted_size {
            (self.trusted_size, self.is_trial_lost) = (size, false);
        }
    }

    #[inline]
    pub fn is_trusted(&self, size: usize) -> bool {
        size <= self.trusted_size.into()
    }

    #[inline]
    pub fn record_datagram_need(&mut self, packet_size: usize) {
        self.has_long_datagrams |= packet_size > BASE_MTU.into();
    }

    /// Handles the loss of a packet of `size` that this owner has sent.
    pub fn on_own_packet_lost(&mut self, size: u16) {
        if size > self.trusted_size && self.has_long_datagrams {
            self.is_trial_lost = size <= self.current;
        } else if size > self.trusted_size {
            self.trust_size(u16::MAX);
            self.fall_back();
        }
    }

    fn fall_back(&mut self) {
        self.clear_suspicion();
        (self.current, self.is_trial_lost) = (BASE_MTU, false);
    }

    fn clear_suspicion(&mut self) {
        self.suspicious_loss_count = 0;
        self.suspicious_size = u16::MAX;
    }

    pub fn cancel_probe(&mut self) {
        self.is_probe_in_flight = false;
    }

    pub fn on_probe_lost(&mut self, size: u16) {
        self.is_probe_in_flight = false;
        if self.is_trial_lost && size <= self.current {
            return self.on_large_packet_lost(size);
        }
        self.lost_probe_count += 1;
        if self.lost_probe_count == MAX_LOST_PROBES {
            self.lost_probe_count = 0;
            self.search_limit = size
                .saturating_sub(1)
                .clamp(self.current, self.search_limit);
        }
    }

    /// Counts a loss event whose largest packet had a `size` above the base size
    /// ([RFC 8899 §4.3](https://www.rfc-editor.org/rfc/rfc8899#section-4.3)). After a black hole
    /// the search starts again, so a false alarm costs one probe.
    pub fn on_large_packet_lost(&mut self, size: u16) {
        self.suspicious_loss_count += 1;
        self.suspicious_size = self.suspicious_size.min(size);
        if self.suspicious_loss_count == BLACK_HOLE_LOSS_COUNT {
            self.fall_back();
        }
    }

    fn get_limit(&self) -> u16 {
        self.local_limit.min(self.peer_limit)
    }

    pub fn to_snapshot(self) -> snapshot::PathMtu {
        // The target has its own limit and search timer, and finds a probe among the sent packets.
        // Its next loss names the suspicious size again.
        let Self {
            current,
            search_limit,
            local_limit: _,
            peer_limit,
            lost_probe_count,
            suspicious_loss_count,
            suspicious_size: _,
            trusted_size: _,
            trial_end_number: _,
            has_long_datagrams: _,
            is_trial_lost: _,
            is_probe_in_flight: _,
            next_search_at: _,
        } = self;
        snapshot::PathMtu {
            current: current.into(),
            peer_limit: peer_limit.into(),
            search_limit: search_limit.into(),
            lost_probe_count: lost_probe_count.into(),
            suspicious_loss_count: suspicious_loss_count.into(),
        }
    }

    /// Restores the search, capped at the target's `local_limit`.
    pub fn from_snapshot(
        saved: &snapshot::PathMtu,
        local_limit: u16,
        is_probe_in_flight: bool,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::PathMtu {
            current,
            peer_limit,
            search_limit,
            lost_probe_count,
            suspicious_loss_count,
        } = *saved;
        require(
            [
                BASE_MTU.into(),
                current,
                search_limit,
                peer_limit,
                u16::MAX.into(),
            ]
            .is_sorted(),
            "mtu",
            saved,
            "ordered as 1200 <= current <= search_limit <= peer_limit < 2^16",
        )?;
        require(
            lost_probe_count < MAX_LOST_PROBES.into()
                && suspicious_loss_count < BLACK_HOLE_LOSS_COUNT.into(),
            "mtu",
            saved,
            "below 3 in each loss count",
        )?;
        let initial = Self::new(base, local_limit, peer_limit as u16);
        Ok(Self {
            current: initial.search_limit.min(current as u16),
            search_limit: initial.search_limit.min(search_limit as u16),
            lost_probe_count: lost_probe_count as u8,
            suspicious_loss_count: suspicious_loss_count as u8,
            trusted_size: BASE_MTU,
            is_probe_in_flight,
            ..initial
        })
    }
}
