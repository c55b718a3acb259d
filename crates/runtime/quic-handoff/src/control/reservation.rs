//! Keeps operators' commands and an in-place upgrade from changing the node's state at once.

use std::sync::Weak;

use quic_handoff_admin::{NodeState, Request};
use quic_handoff_types::Instant;

use super::ControlThread;

/// The sender of a request.
pub(crate) enum Requester {
    /// An admin connection, which keeps the value alive while it is open, or the embedding program.
    Client(Weak<()>),
    /// This process's own takeover.
    Takeover,
}

/// Another process's claim to replace this one.
pub(super) struct Reservation {
    connection: Weak<()>,
    was_cordoned: bool,
}

impl ControlThread {
    /// Refuses a request that conflicts with an upgrade, and records a new reservation.
    pub(super) fn admit_request(
        &mut self,
        now: Instant,
        request: &Request,
        requester: Requester,
    ) -> Result<(), String> {
        let Requester::Client(connection) = requester else {
            return Ok(());
        };
        self.expire_reservation(now);
        let is_upgrading = self.shared.lock_process().is_taking_over
            || (self.reservation.iter()).any(|it| !it.connection.ptr_eq(&connection));
        let is_refused = match request {
            // The other node of the upgrade may hold connections, on this same machine.
            Request::StartDrain(_) => is_upgrading || self.controller.has_upgrade_peer(),
            Request::ReserveUpgrade | Request::Cordon | Request::Undrain => is_upgrading,
            _ => false,
        };
        if is_refused {
            return Err("an upgrade in place is in progress; repeat this when it has ended".into());
        }
        if *request == Request::ReserveUpgrade {
            // The processes of an upgrade do not wait, and would take clients.
            if self.controller.membership().is_possible_duplicate() {
                return Err("the node takes no connections while a silent process has its server ID; restart it instead".into());
            }
            self.reservation = Some(Reservation {
                connection,
                was_cordoned: self.controller.get_state() == NodeState::Cordoned,
            });
            self.controller.set_upgrade_reserved(true);
        }
        Ok(())
    }

    /// Ends a reservation whose connection has closed. The upgrade may have lifted a cordon.
    pub(super) fn expire_reservation(&mut self, now: Instant) {
        let is_closed = |reservation: &mut Reservation| reservation.connection.strong_count() == 0;
        let Some(reservation) = self.reservation.take_if(is_closed) else {
            return;
        };
        self.controller.set_upgrade_reserved(false);
        if reservation.was_cordoned && self.controller.get_state() == NodeState::Serving {
            // It fails during a shutdown, which goes on.
            let _ = self.controller.cordon(now);
        }
    }
}
