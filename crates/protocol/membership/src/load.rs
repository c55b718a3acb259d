//! What a node announces about its load, and about its coming departure.

use std::time::Duration;

use quic_handoff_routing::{HandshakeShare, MemberState, Role};
use quic_handoff_types::{Instant, NodeLoad};

use super::peer::Peer;
use super::{MemberInfo, Membership};

/// A node with at least this fraction spare gets its full share of new handshakes. Below it, the
/// share is proportional to what is spare.
const FULL_WEIGHT_SPARE_FRACTION: f64 = 0.4;
/// Even a full node gets 1/64 of its share, so the weights are never all zero.
const MAX_WEIGHT_SHIFT: u8 = 6;
/// A node with a greater shift has under about 3% spare. If a whole zone has, its new handshakes overflow to others.
const MAX_SHIFT_WITH_ROOM: u8 = 3;
/// How far the ideal shift must be from the announced one. Each change rebuilds every member's
/// table, and can send a repeated Initial packet to a second node.
const WEIGHT_SHIFT_HYSTERESIS: f64 = 0.8;

impl Membership {
    /// Sets the measured load that later heartbeats carry, and the node's weight for new
    /// handshakes. An overload is announced at once, so that a draining node can take connections
    /// back. In a large site, an overload that keeps changing reaches only such nodes at once.
    pub fn set_measured_load(&mut self, load: NodeLoad) {
        let previous = self.local.measured_load.replace(load);
        if load.is_overloaded != previous.is_some_and(|load| load.is_overloaded) {
            let is_leaving = |state| matches!(state, MemberState::Draining | MemberState::Drained);
            for (&address, peer) in &self.peers {
                if peer.is_heard() && is_leaving(peer.info.state) {
                    self.requests.entry(address).or_default();
                }
            }
        }
        // The feeds send each change twice.
        let peer_count = self.peers.len();
        if load.is_overloaded != self.is_overload_announced
            && (!self.is_large_site() || self.overload_budget.try_spend(2 * peer_count, peer_count))
        {
            self.is_overload_announced = load.is_overloaded;
            self.announce_change();
        }
        let unavailable = load.total.saturating_sub(load.spare);
        let slot_fraction = f64::from(self.local.load) / f64::from(self.local.capacity.max(1));
        let spare_fraction = 1.0 - slot_fraction.max(unavailable.compute_fraction_of(load.total));
        let ideal_shift = (FULL_WEIGHT_SPARE_FRACTION / spare_fraction.max(1e-3))
            .log2()
            .clamp(0.0, MAX_WEIGHT_SHIFT.into());
        if (ideal_shift - f64::from(self.local.weight_shift)).abs() > WEIGHT_SHIFT_HYSTERESIS {
            self.local.weight_shift = ideal_shift.round() as u8;
            self.is_table_stale = true;
            self.send_full_heartbeats();
        }
    }

    /// Sets the [`MemberInfo::service_idle_duration`] that later heartbeats carry.
    pub fn set_service_idle_duration(&mut self, duration: Duration) {
        self.local.service_idle_duration = Some(duration);
    }

    /// The latest time at which another member of the local role has had a client's packet on its service
    /// address. `None` if none has, or if no other node has connections.
    pub fn get_latest_peer_packet(&self) -> Option<Instant> {
        let has_connections = self.members().any(|it| it.load > 0);
        Some(self.latest_peer_packet).filter(|&time| has_connections && time > Instant::default())
    }

    pub(super) fn record_service_packet(&mut self, now: Instant, sender: &MemberInfo) {
        if let Some(idle_duration) = sender.service_idle_duration
            && (sender.role == Role::Router) == (self.local.role == Role::Router)
            && idle_duration <= sender.uptime
        {
            self.latest_peer_packet = self.latest_peer_packet.max(now - idle_duration);
        }
    }

    /// Asks routers to route as if this draining node were drained, which they learn late. Other
    /// nodes go on treating it as draining, so a packet that is routed too early finds its
    /// connection by a lookup. Any state but `Drained` withdraws the request.
    pub fn set_bypassed(&mut self, is_bypassed: bool) {
        if std::mem::replace(&mut self.local.is_bypassed, is_bypassed) != is_bypassed {
            self.announce_change();
            self.bypass_version = self.state_version;
        }
    }

    /// Whether any router that the local member hears routes by its current state.
    pub fn is_state_applied_by_any_router(&self) -> bool {
        (self.routers.iter().filter_map(|it| self.peers.get(it))).any(|peer| {
            peer.info.role == Role::Router
                && peer.is_heard()
                && peer.acknowledged_version >= self.state_change_version.max(1)
        })
    }

    /// Whether the router `peer` already routes as it will once it has applied the local state.
    pub(super) fn has_applied_bypass(&self, peer: &Peer) -> bool {
        self.local.is_bypassed
            && self.local.state == MemberState::Drained
            && peer.info.role == Role::Router
            && peer.acknowledged_version >= self.bypass_version
    }
}

impl MemberInfo {
    /// The node's share of the new handshakes that arrive at the member `local`.
    pub(super) fn compute_handshake_share(&self, local: &Self) -> HandshakeShare {
        HandshakeShare {
            weight: u64::from(self.capacity) << MAX_WEIGHT_SHIFT.saturating_sub(self.weight_shift),
            is_remote: self.location.is_remote_from(&local.location),
            has_room: self.weight_shift <= MAX_SHIFT_WITH_ROOM,
        }
    }
}
