//! What workers know about dead processes and their connections.

mod filter;
mod survivors;

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_types::ServerId;

pub use self::filter::KeyFilter;
pub use self::survivors::{MAX_COMMITTED_KEYS, SurvivorReport, SurvivorSet};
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
    dead: Vec<Incarnation>,
    results: Vec<QueryResult>,
    predecessor: Option<Incarnation>,
    /// Every known process and its age, sorted by server ID. It is empty without results.
    issuers: Vec<(ServerId, Incarnation, Duration)>,
}

/// The outcome of one complete survivor query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryResult {
    /// Identifies the query. That of a crash has the dead process's incarnation.
    pub query_id: Incarnation,
    /// The crashed or drained process.
    pub process: Incarnation,
    /// For a drained process, the query covers only the connection IDs with a lower index.
    pub id_limit: Option<u32>,
    /// The connections of `process` that other processes hold.
    pub survivors: Arc<SurvivorSet>,
}

impl QueryResult {
    /// Whether the query covers the ID at `index` of a worker of `issuer`.
    fn covers_id(&self, issuer: Incarnation, index: u32) -> bool {
        self.process == issuer && self.id_limit.is_none_or(|limit| index < limit)
    }
}

impl DeathTable {
    /// Builds a table. `issuers` has the server ID and the age of every known process, and may be
    /// empty if `results` is.
    pub fn new(
        mut dead: Vec<Incarnation>,
        results: Vec<QueryResult>,
        predecessor: Option<Incarnation>,
        mut issuers: Vec<(ServerId, Incarnation, Duration)>,
    ) -> Self {
        dead.sort();
        issuers.sort();
        Self {
            dead,
            results,
            predecessor,
            issuers,
        }
    }

    /// The number of processes among which an ID's issuer is inferred, if there is any result.
    pub fn count_issuers(&self) -> Option<usize> {
        (!self.results.is_empty()).then_some(self.issuers.len())
    }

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
    pub fn has_query_result(&self, incarnation: Incarnation) -> bool {
        self.results
            .iter()
            .any(|result| result.query_id == incarnation)
    }

    /// The crashed processes that have a result.
    pub fn iter_crashes(&self) -> impl Iterator<Item = Incarnation> {
        let crashes = self.results.iter().filter(|it| it.id_limit.is_none());
        crashes.map(|result| result.process)
    }

    /// Whether it has a result that `earlier` lacks.
    pub fn has_query_result_since(&self, earlier: &Self) -> bool {
        (self.results.iter()).any(|result| !earlier.has_query_result(result.query_id))
    }

    /// The latest crashed process of the local site address that has a result.
    pub fn predecessor(&self) -> Option<Incarnation> {
        self.predecessor
    }

    /// The process that issued `id`, if the connection of `id` is proven to have ended in a crash.
    ///
    /// The issuer is inferred from the ID's serial. A reset token depends on its issuer, so a wrong
    /// inference gives a reset that the client ignores. The caller must still look for the owner.
    #[inline]
    pub fn find_issuer_of_ended(&self, id: &DecodedId) -> Option<Incarnation> {
        self.find_issuer_of_ended_with(id, |_| false)
    }

    /// The same for a worker that knows more than [`SurvivorSet::committed_keys`] has room for:
    /// `was_committed_to` tells whether it has committed the connection of `id` to a crashed process.
    #[inline]
    pub fn find_issuer_of_ended_with(
        &self,
        id: &DecodedId,
        was_committed_to: impl Fn(Incarnation) -> bool,
    ) -> Option<Incarnation> {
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
        let has_ended = self.results.iter().any(|result| {
            (result.covers_id(issuer, index)
                // A drained process may serve again, and hold what was committed to it.
                || result.id_limit.is_none()
                    && (result.survivors.committed_keys.binary_search(&id.key).is_ok()
                        || was_committed_to(result.process)))
                && !result.survivors.held_keys.may_contain(id.key)
        });
        (is_plausible && has_ended).then_some(issuer)
    }
}
