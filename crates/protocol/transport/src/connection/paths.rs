//! The client's addresses, and migration between them
//! ([RFC 9000 §9](https://www.rfc-editor.org/rfc/rfc9000#section-9)).

use std::iter::once;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::Instant;

use super::local_ids::{IdFingerprint, compute_id_fingerprint};
use super::path::{INITIAL_PTO, Path};
use super::remote_ids::RemoteIds;
use crate::parameters::HandshakeIds;

/// The previous path, and one that the client is probing.
const MAX_STANDBY_PATHS: usize = 2;
/// How long a path is still challenged after its validation has failed, while the client is silent.
const FAILED_PATH_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct Paths {
    pub(super) active: Path,
    /// While the active path is not validated, one of these is.
    standby: Vec<Path>,
    /// One more than the largest packet number of a non-probing packet.
    min_migration_packet_number: u64,
    /// Identifies the destination ID of that packet, if it arrived on the active path.
    pub(super) local_id_fingerprint: Option<IdFingerprint>,
}

impl Paths {
    pub(super) fn new(address: SocketAddr, ids: &HandshakeIds, is_validated: bool) -> Self {
        let mut active = Path::new(address);
        (active.remote_sequence, active.remote_id) = (0, ids.client);
        if is_validated {
            active.set_validated();
        }
        Self {
            active,
            standby: Vec::new(),
            min_migration_packet_number: 0,
            local_id_fingerprint: compute_id_fingerprint(&ids.server),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Path> {
        once(&self.active).chain(&self.standby)
    }

    /// Whether there is one path, which is validated and has no frame to send.
    pub(super) fn is_quiescent(&self) -> bool {
        self.standby.is_empty()
            && self.active.is_fully_validated()
            && !self.active.has_pending_frames()
            && self.next_timeout() == Instant::NEVER
    }

    /// The active path, and then the others.
    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Path> {
        once(&mut self.active).chain(&mut self.standby)
    }

    pub(super) fn find_mut(&mut self, address: SocketAddr) -> Option<&mut Path> {
        self.iter_mut().find(|path| path.address == address)
    }

    /// Adds a standby path. It displaces the standby paths other than the one that a failed
    /// validation would return to.
    pub(super) fn add_standby(&mut self, mut path: Path, now: Instant, pto: Duration) {
        if self.standby.len() == MAX_STANDBY_PATHS {
            self.standby.remove(1 - self.find_fallback().unwrap_or(1));
        }
        path.set_expiry(get_validation_deadline(now, pto));
        self.standby.push(path);
    }

    pub(super) fn retain_standby(&mut self, is_kept: impl FnMut(&mut Path) -> bool) {
        self.standby.retain_mut(is_kept);
    }

    /// The index of the standby path that a failed validation returns to.
    fn find_fallback(&self) -> Option<usize> {
        self.standby.iter().rposition(Path::is_fully_validated)
    }

    /// Follows a non-probing packet on the active path. The client is there, so a path whose
    /// validation failed needs no more time than any other.
    #[inline]
    pub(super) fn limit_standby_expiry(&mut self, now: Instant, pto: Duration) {
        for path in &mut self.standby {
            path.set_expiry(path.expires_at().min(get_validation_deadline(now, pto)));
        }
    }

    #[inline]
    pub(super) fn is_highest_number(&self, number: u64) -> bool {
        number >= self.min_migration_packet_number
    }

    /// Records a non-probing packet, and returns whether it has the highest number so far. Only
    /// such a packet migrates ([RFC 9000 §9.3](https://www.rfc-editor.org/rfc/rfc9000#section-9.3)).
    #[inline]
    pub(super) fn record_non_probing(&mut self, number: u64) -> bool {
        let is_highest = self.is_highest_number(number);
        self.min_migration_packet_number = self.min_migration_packet_number.max(number + 1);
        is_highest
    }

    /// Makes the standby path for `address` the active one.
    pub(super) fn migrate(&mut self, address: SocketAddr, now: Instant, pto: Duration) {
        let Some(index) = self.standby.iter().position(|path| path.address == address) else {
            return;
        };
        let mut previous = std::mem::replace(&mut self.active, self.standby.remove(index));
        let deadline = get_validation_deadline(now, pto);
        match self.active.is_fully_validated() {
            true => self.active.end_validation(),
            false => self.active.start_validation(deadline),
        }
        // If an attacker forwarded a copy of the packet, a challenge on the previous path makes
        // the client return to it: https://www.rfc-editor.org/rfc/rfc9000#section-9.3.3
        previous.start_validation(deadline);
        self.standby.push(previous);
    }

    /// Handles a PATH_RESPONSE frame, which may arrive on any path
    /// ([RFC 9000 §8.2.3](https://www.rfc-editor.org/rfc/rfc9000#section-8.2.3)).
    pub(super) fn handle_response(&mut self, data: [u8; 8]) {
        if self.active.handle_response(data) {
            self.active.end_validation();
        }
        for path in &mut self.standby {
            path.handle_response(data);
        }
    }

    /// Whether the active path has a validation in progress.
    pub(super) fn is_validating(&self) -> bool {
        self.active.expires_at() != Instant::NEVER
    }

    #[inline]
    pub(super) fn next_timeout(&self) -> Instant {
        let timeouts = self.standby.iter().map(Path::next_timeout);
        timeouts.fold(self.active.next_timeout(), Instant::min)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant, pto: Duration) {
        self.iter_mut()
            .for_each(|path| path.handle_retry_timeout(now, pto));
        let deadline = self.active.expires_at();
        match self.find_fallback() {
            _ if self.active.is_fully_validated() => self.active.end_validation(),
            // https://www.rfc-editor.org/rfc/rfc9000#section-9.3.2
            Some(index) if deadline <= now => {
                std::mem::swap(&mut self.active, &mut self.standby[index]);
                self.active.end_validation();
                // After a NAT rebinding the fallback is dead, and only a challenge on the failed
                // path can make a client with nothing to send migrate again.
                self.standby[index].set_expiry(now + FAILED_PATH_LIFETIME);
            }
            Some(index) => self.standby[index].set_expiry(deadline),
            // The client has retired the fallback's connection ID. With no other path to use, the
            // validation is not abandoned before the idle timeout.
            None if deadline <= now => self.active.set_expiry(now + FAILED_PATH_LIFETIME),
            None => {}
        }
        self.standby.retain(|path| path.expires_at() > now);
        self.standby.shrink_to_fit();
    }

    /// Postpones the timers by the time for which the connection could not run.
    pub(super) fn postpone_timers(&mut self, delay: Duration) {
        self.iter_mut().for_each(|path| path.postpone_timers(delay));
    }

    pub(super) fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Paths {
        let Self {
            active,
            standby,
            min_migration_packet_number,
            local_id_fingerprint,
        } = self;
        snapshot::Paths {
            active: Some(active.to_snapshot(frozen_at)),
            standby: standby
                .iter()
                .map(|path| path.to_snapshot(frozen_at))
                .collect(),
            min_migration_packet_number: *min_migration_packet_number,
            local_id_fingerprint: local_id_fingerprint.map(u64::from),
        }
    }

    pub(super) fn from_snapshot(
        saved: &snapshot::Paths,
        remote_ids: &RemoteIds,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::Paths {
            active,
            standby,
            min_migration_packet_number,
            local_id_fingerprint,
        } = saved;
        require(
            standby.len() <= MAX_STANDBY_PATHS,
            "paths.standby length",
            standby.len(),
            "at most 2",
        )?;
        let restore_path = |path| Path::from_snapshot(path, remote_ids, base);
        Ok(Self {
            active: restore_path(require_present(active, "paths.active")?)?,
            standby: standby.iter().map(restore_path).collect::<Result<_, _>>()?,
            min_migration_packet_number: *min_migration_packet_number,
            local_id_fingerprint: local_id_fingerprint.and_then(IdFingerprint::new),
        })
    }
}

/// [RFC 9000 §8.2.4](https://www.rfc-editor.org/rfc/rfc9000#section-8.2.4).
fn get_validation_deadline(now: Instant, pto: Duration) -> Instant {
    now + pto.max(INITIAL_PTO) * 3
}
