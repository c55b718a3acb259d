//! Keeps a node out of service while the registry has an operator's hold for it.

use quic_handoff_admin_messages::DrainOptions;
use quic_handoff_membership::JoinStatus;
use quic_handoff_types::Instant;

use super::Controller;

/// What this process has done about its node's hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum HoldState {
    #[default]
    Absent,
    /// It has found a hold, and drains once the registry has confirmed that.
    Cordoned,
    /// It has drained, or the hold is from a request to this process.
    Applied,
}

impl Controller {
    /// Stores a hold with `reason` in the registry, or with `None` ends it. The node's state stays as it is.
    pub fn set_hold(&mut self, reason: Option<String>) -> Result<(), String> {
        let state = (reason.as_ref()).map_or(HoldState::Absent, |_| HoldState::Applied);
        self.registry_mut().request_hold(reason)?;
        self.hold_state = state;
        Ok(())
    }

    /// Cordons and drains a node that was held before this process started. Returns true when it finds the
    /// hold. Call it before [`handle_timeout`](Self::handle_timeout), except during an upgrade in place.
    pub fn apply_hold(&mut self, now: Instant) -> bool {
        let membership = &self.site.membership;
        let registry = membership.registry();
        if registry.is_hold_pending() {
            return false;
        }
        let is_confirmed =
            registry.has_synchronized() && membership.join_status() == JoinStatus::Joined;
        // Both changes fail during a shutdown, which goes on.
        match (self.hold_state, registry.get_hold()) {
            (HoldState::Absent, Some(reason)) => {
                tracing::warn!(
                    ?reason,
                    "this node is held, so it stays out of service until `undrain`"
                );
                self.hold_state = HoldState::Cordoned;
                return self.is_leaving() || self.cordon(now).is_ok();
            }
            (HoldState::Cordoned, Some(_)) if is_confirmed => {
                self.hold_state = HoldState::Applied;
                let _ = self.start_drain(now, DrainOptions::default());
            }
            // The copy on disk was outdated.
            (HoldState::Cordoned, None) => {
                self.hold_state = HoldState::Absent;
                let _ = self.undrain(now);
            }
            _ => {}
        }
        false
    }
}
