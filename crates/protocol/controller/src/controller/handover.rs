//! A drain to another process of the same machine, after which this one exits
//! (`journal/in-place-upgrade.md`).

use std::time::Duration;

use quic_handoff_admin_messages::{DrainOptions, DrainPhase};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId};

use super::Controller;
use crate::lifecycle::{Handover, ProcessRole};
use crate::stop_conditions::may_have_balancer;

impl Controller {
    /// Makes a node that has not joined yet an interim node, cordoned and in standby.
    pub fn enter_standby(&mut self) {
        self.site.lifecycle.role = ProcessRole::Standby;
        self.site.set_state(MemberState::Cordoned);
    }

    /// Lets an interim node take connections.
    pub fn leave_standby(&mut self) {
        if self.site.lifecycle.role == ProcessRole::Standby {
            self.site.lifecycle.role = ProcessRole::Interim;
        }
    }

    /// Sets whether another process is about to take over, so that a shutdown waits for it.
    pub fn set_upgrade_reserved(&mut self, is_reserved: bool) {
        self.site.lifecycle.is_upgrade_reserved = is_reserved;
    }

    /// Whether the node has known another, whose return a shutdown waits for.
    pub fn has_had_peer(&self) -> bool {
        self.site.lifecycle.has_had_peer
    }

    /// Records that the process which this one has replaced knew another node.
    pub fn inherit_peer(&mut self) {
        self.site.lifecycle.has_had_peer = true;
    }

    /// Whether a process that replaces this one must receive on the service address too.
    pub fn may_have_balancer(&self) -> bool {
        may_have_balancer(&self.site, &self.workers)
    }

    /// Drains to `successor` alone. The node serves again by itself if that drain fails, or if the
    /// successor dies before this process has exited.
    pub fn start_handover(
        &mut self,
        now: Instant,
        successor: ServerId,
        timeout: Duration,
    ) -> Result<(), String> {
        if self.is_leaving() {
            return Err(format!("the node is {}", self.get_state()));
        }
        let initial_state = self.site.state();
        let options = DrainOptions {
            targets: vec![successor],
            timeout_ms: timeout.as_millis().try_into().unwrap_or(u64::MAX),
            ..DrainOptions::default()
        };
        self.start_drain(now, options)?;
        self.site.lifecycle.handover = Some(Handover {
            successor,
            initial_state,
        });
        Ok(())
    }

    /// Whether another process of this machine is taking the node's place.
    pub fn is_handing_over(&self) -> bool {
        self.site.lifecycle.handover.is_some()
    }

    /// Whether such a process may hold connections. It can after a failed handover too.
    pub fn has_upgrade_peer(&self) -> bool {
        self.is_handing_over()
            || self.site.iter_peers().any(|(server_id, node)| {
                self.site.is_upgrade_peer(server_id) && node.state != MemberState::Drained
            })
    }

    /// The connections of that process, as of its latest heartbeat. Requests the next one.
    pub fn poll_upgrade_peer_load(&mut self) -> usize {
        let membership = &mut self.site.membership;
        let peer = (membership.local().role.server_id())
            .and_then(|server_id| membership.table().get_upgrade_peer(server_id))
            .filter(|peer| peer.state != MemberState::Drained);
        let Some(endpoint) = peer.map(|peer| peer.endpoint) else {
            return 0;
        };
        membership.request_heartbeat(endpoint.site_address);
        let peer = membership.members().find(|it| it.endpoint == endpoint);
        peer.map_or(0, |peer| peer.load as usize)
    }

    /// Whether that process should get all packets for the service address.
    pub fn has_left_service_address(&self) -> bool {
        (self.site.lifecycle).has_left_service_address(self.site.state())
    }

    pub(super) fn supervise_handover(&mut self, now: Instant) {
        let Some(handover) = self.site.lifecycle.handover else {
            return;
        };
        let phase = self.drain_phase().unwrap_or_default();
        let has_successor = (self.site.membership.table().get_node(handover.successor)).is_some();
        if phase.is_finished() && !phase.is_success()
            || !has_successor && phase != DrainPhase::Starting
        {
            // It fails during a shutdown, which goes on.
            if self.change_state(now, handover.initial_state).is_ok() {
                tracing::warn!(
                    ?phase,
                    has_successor,
                    "the handover has failed, so this process stays"
                );
            }
        }
    }
}
