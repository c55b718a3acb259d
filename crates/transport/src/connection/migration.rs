//! What a change of the client's address means for connection IDs and loss recovery
//! ([RFC 9000 §9](https://www.rfc-editor.org/rfc/rfc9000#section-9)).

use std::net::SocketAddr;

use quic_handoff_types::Instant;

use super::local_ids::IdFingerprint;
use super::path::Path;
use super::paths::Paths;
use super::{Arrival, Connection};
use crate::recovery::Recovery;

impl Connection {
    /// Credits an authentic packet to the standby path of its source address, which it may create.
    ///
    /// A new path needs a spare ID of the client, unless the client has kept its destination ID
    /// ([RFC 9000 §9.5](https://www.rfc-editor.org/rfc/rfc9000#section-9.5)). In that case it leaves
    /// the last spare ID for a rebinding during a rotation, which changes the destination ID.
    #[cold]
    pub(super) fn record_arrival_on_other_path(
        &mut self,
        now: Instant,
        arrival: &Arrival,
        id_fingerprint: Option<IdFingerprint>,
    ) {
        if let Some(path) = self.paths.find_mut(arrival.address) {
            path.record_received(arrival.datagram_size);
            self.has_control_work = true;
            return;
        }
        let (active, mut path) = (&self.paths.active, Path::new(arrival.address));
        let may_share_id = active.remote_id.is_empty()
            || self
                .paths
                .local_id_fingerprint
                .is_none_or(|previous| Some(previous) == id_fingerprint);
        match self.control.remote_ids.count_unused() {
            0 | 1 if may_share_id => {
                (path.remote_sequence, path.remote_id) = (active.remote_sequence, active.remote_id)
            }
            0 => return,
            _ => {}
        }
        path.record_received(arrival.datagram_size);
        self.update_paths(now, |paths, recovery| {
            paths.add_standby(path, now, recovery.pto())
        });
    }

    /// Follows the highest-numbered non-probing packet, which came from `address`.
    #[inline]
    pub(super) fn follow_client(
        &mut self,
        now: Instant,
        address: SocketAddr,
        id_fingerprint: Option<IdFingerprint>,
    ) {
        if address != self.paths.active.address {
            self.update_paths(now, |paths, recovery| {
                paths.migrate(address, now, recovery.pto())
            });
            if address != self.paths.active.address {
                return;
            }
        }
        self.paths.local_id_fingerprint = id_fingerprint;
        self.paths.limit_standby_expiry(now, self.recovery.pto());
    }

    /// Whether a rotation of the server's IDs must wait for a migration to finish.
    pub(super) fn is_migrating(&self) -> bool {
        self.paths.is_validating() || self.control.remote_ids.is_spare_id_in_use()
    }

    /// Applies `update` to the paths, and restores what depends on them.
    #[cold]
    pub(super) fn update_paths(
        &mut self,
        now: Instant,
        update: impl FnOnce(&mut Paths, &Recovery),
    ) {
        let previous = self.paths.active.address;
        update(&mut self.paths, &self.recovery);
        self.control.remote_ids.assign_to_paths(&mut self.paths);
        self.are_reset_tokens_changed = true;
        self.has_control_work = true;
        // A change of the port alone is usually a NAT rebinding, which keeps the congestion state:
        // https://www.rfc-editor.org/rfc/rfc9000#section-9.4
        if self.paths.active.address.ip() != previous.ip() {
            self.recovery.reset_path(now);
        } else if self.paths.active.address != previous {
            self.recovery.detach_sent_packets();
        }
    }
}
