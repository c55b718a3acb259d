//! Finds the connections that have outlived a dead process.
//!
//! The coordinator asks every process that may hold a connection, in rounds. A connection can move
//! from a process that has yet to report to one that has reported. Each report therefore has a
//! version, which counts the arrivals of such connections. If no version differs between two
//! successive rounds, whoever held a connection between them also held it in the first. A process
//! that joins between them must therefore have version 0, and one that leaves must still report.

use std::collections::BTreeMap;

use quic_handoff_routing::{Incarnation, SurvivorReport, SurvivorSet};

use quic_handoff_types::mutation::Mutation;

/// The coordinator's state for one dead process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SurvivorQuery {
    round: u32,
    versions: BTreeMap<Incarnation, u64>,
    survivors: SurvivorSet,
    /// The versions of the processes that the previous round required, and its survivors.
    previous: Option<(BTreeMap<Incarnation, u64>, SurvivorSet)>,
}

/// The result of [`SurvivorQuery::finish_round`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueryProgress {
    /// A process has not reported in this round.
    Waiting,
    /// Another round has begun, and every process must be asked again.
    NextRound,
    /// A connection that the dead process once owned, and that is not among these survivors, has
    /// ended.
    Complete(SurvivorSet),
}

impl SurvivorQuery {
    /// The number of the current round.
    pub fn round(&self) -> u32 {
        self.round
    }

    /// Whether `process` has reported in the current round.
    pub fn has_reported(&self, process: Incarnation) -> bool {
        self.versions.contains_key(&process)
    }

    /// Records a report that `process` made after it was asked in `round`.
    pub fn record_report(&mut self, round: u32, process: Incarnation, report: &SurvivorReport) {
        let is_current = round == self.round || Mutation::AcceptStaleReport.is_active();
        if is_current && !self.has_reported(process) {
            self.versions.insert(process, report.version);
            self.survivors.merge(&report.survivors);
        }
    }

    /// Ends the round if all of `required` have reported. These must be the processes that the
    /// coordinator or any reporter knows, except those that are drained or proven dead.
    pub fn finish_round(&mut self, required: &[Incarnation]) -> QueryProgress {
        let missing_count = (required.iter()).filter(|&&process| !self.has_reported(process));
        if missing_count.count() > usize::from(Mutation::CountSilenceAsDenial.is_active()) {
            return QueryProgress::Waiting;
        }
        let mut versions = std::mem::take(&mut self.versions);
        if Mutation::IgnoreArrivals.is_active() {
            versions.values_mut().for_each(|version| *version = 0);
        }
        let is_unchanged = |earlier: &BTreeMap<_, _>| {
            let mut new_members = required.iter().filter(|it| !earlier.contains_key(*it));
            earlier
                .iter()
                .all(|(process, version)| match versions.get(process) {
                    None => Mutation::IgnoreDepartures.is_active(),
                    Some(latest) => latest == version,
                })
                && (new_members.all(|it| versions.get(it).is_none_or(|&version| version == 0))
                    || Mutation::IgnoreNewMembers.is_active())
        };
        let mut survivors = std::mem::take(&mut self.survivors);
        self.round += 1;
        match self.previous.take() {
            Some((earlier_versions, earlier)) if is_unchanged(&earlier_versions) => {
                survivors.merge(&earlier);
                QueryProgress::Complete(survivors)
            }
            _ if Mutation::SingleSurvivorQueryRound.is_active() => {
                QueryProgress::Complete(survivors)
            }
            _ => {
                versions.retain(|process, _| required.contains(process));
                self.previous = Some((versions, survivors));
                QueryProgress::NextRound
            }
        }
    }
}
