//! A drain to another process of the same machine, after which this one exits
//! (`journal/in-place-upgrade.md`).

use std::time::Duration;

use quic_handoff_admin_messages::{DrainOptions, DrainPhase};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId};

use super::{Controller, DrainPolicy};

/// The site keeps its number of serving machines, and no balancer has to react: the process leaves
/// the service address itself, and only waits for the packets that are already in its sockets.
const POLICY: DrainPolicy = DrainPolicy {
    min_serving_nodes: 1,
    balancer_quiet_period: Duration::from_millis(20),
    min_duration: Duration::ZERO,
};

pub(super) struct Handover {
    successor: ServerId,
    /// What applies again if the handover fails.
    pub(super) policy: DrainPolicy,
    initial_state: MemberState,
}

impl Controller {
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
        self.handover = Some(Handover {
            successor,
            policy: std::mem::replace(&mut self.site.policy, POLICY),
            initial_state,
        });
        Ok(())
    }

    /// Whether another process of this machine is taking the node's place.
    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    /// Whether such a process may hold connections. It can after a failed handover too.
    pub fn has_upgrade_peer(&self) -> bool {
        self.is_handing_over()
            || self.site.iter_peers().any(|(server_id, node)| {
                self.site.is_upgrade_peer(server_id) && node.state != MemberState::Drained
            })
    }

    /// Whether that process should get all packets for the service address.
    pub fn has_left_service_address(&self) -> bool {
        self.is_handing_over() && self.site.state() == MemberState::Drained
    }

    pub(super) fn supervise_handover(&mut self, now: Instant) {
        let Some(handover) = &self.handover else {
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
