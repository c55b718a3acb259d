//! What workers know about dead processes and their connections.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_types::ServerId;

use super::{Findings, Subject};
use crate::serial::compute_serial_index;
use crate::{DecodedId, Incarnation};

/// More connection IDs than a worker issues in a second.
const MAX_IDS_PER_SECOND: u64 = 1 << 16;
/// Allows for an age that was rounded down or is out of date.
const AGE_MARGIN_SECONDS: u64 = 4;

/// The processes that are proven dead, and the connections that have ended with them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeathTable {
    /// Sorted.
    pub(super) dead: Vec<Incarnation>,
    pub(super) verdicts: Vec<(Subject, Arc<Findings>)>,
    pub(super) predecessor: Option<Incarnation>,
    /// Every known process and its age, sorted by server ID. It is empty without verdicts.
    pub(super) issuers: Vec<(ServerId, Incarnation, Duration)>,
}

impl DeathTable {
    /// Whether the process will never run again. Silence does not prove that. A process that had
    /// drained is usually not listed, because nothing depends on its death.
    pub fn is_proven_dead(&self, incarnation: Incarnation) -> bool {
        self.dead.binary_search(&incarnation).is_ok()
    }

    /// The processes that are proven dead, sorted. Each stays listed for at least an hour, unless
    /// thousands follow it.
    pub fn list_dead(&self) -> &[Incarnation] {
        &self.dead
    }

    /// Whether every node has reported on the connections of the dead process `incarnation`.
    pub fn has_verdict(&self, incarnation: Incarnation) -> bool {
        self.verdicts
            .iter()
            .any(|(subject, _)| subject.id == incarnation)
    }

    /// Whether it has a verdict that `earlier` lacks.
    pub fn has_verdict_since(&self, earlier: &Self) -> bool {
        (self.verdicts.iter()).any(|(subject, _)| !earlier.has_verdict(subject.id))
    }

    /// The latest crashed process of the local site address that has a verdict.
    pub fn predecessor(&self) -> Option<Incarnation> {
        self.predecessor
    }

    /// The process that issued `id`, if the connection of `id` is proven to have ended in a crash.
    ///
    /// The issuer is inferred from the ID's serial. A reset token depends on its issuer, so a wrong
    /// inference gives a reset that the client ignores. The caller must still look for the owner.
    #[inline]
    pub fn find_issuer_of_ended(&self, id: &DecodedId) -> Option<Incarnation> {
        let server_id = id.worker.server_id;
        let start = self.issuers.partition_point(|issuer| issuer.0 < server_id);
        let (index, issuer, is_plausible) = (self.issuers[start..].iter())
            .take_while(|issuer| issuer.0 == server_id)
            .map(|&(_, incarnation, age)| {
                let index = compute_serial_index(incarnation, id.worker, id.serial);
                let seconds = age.as_secs().saturating_add(AGE_MARGIN_SECONDS);
                (
                    index,
                    incarnation,
                    u64::from(index) / MAX_IDS_PER_SECOND < seconds,
                )
            })
            // A process that still runs may have issued any number of IDs since the table was built.
            .filter(|&(_, incarnation, is_plausible)| {
                is_plausible || !self.is_proven_dead(incarnation)
            })
            .min()?;
        let has_ended = self.verdicts.iter().any(|(subject, findings)| {
            (subject.covers_id(issuer, index)
                // A drained process may serve again, and hold what was committed to it.
                || subject.id_limit.is_none()
                    && findings.committed_keys.binary_search(&id.key).is_ok())
                && !findings.survivors.may_contain(id.key)
        });
        (is_plausible && has_ended).then_some(issuer)
    }
}
