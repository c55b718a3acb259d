//! Finds the connections that have outlived a dead process.
//!
//! The coordinator asks every process that may hold a connection, in rounds. A connection can move
//! from a process that has yet to report to one that has reported. Each report therefore has a
//! version, which counts the arrivals of such connections. If no version differs between two
//! successive rounds, whoever held a connection between them also held it in the first. A process
//! that joins between them must therefore have version 0, and one that leaves must still report.

use std::collections::BTreeMap;

use quic_handoff_routing::{Findings, Incarnation, Report};

use quic_handoff_types::mutation::Mutation;

/// The coordinator's state for one dead process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Census {
    round: u32,
    versions: BTreeMap<Incarnation, u64>,
    findings: Findings,
    /// The versions of the processes that the previous round required, and its findings.
    previous: Option<(BTreeMap<Incarnation, u64>, Findings)>,
}

/// The result of [`Census::finish_round`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CensusProgress {
    /// A process has not reported in this round.
    Waiting,
    /// Another round has begun, and every process must be asked again.
    NextRound,
    /// A connection that the dead process once owned, and that is not among these survivors, has
    /// ended.
    Complete(Findings),
}

impl Census {
    /// The number of the current round.
    pub fn round(&self) -> u32 {
        self.round
    }

    /// Whether `process` has reported in the current round.
    pub fn has_reported(&self, process: Incarnation) -> bool {
        self.versions.contains_key(&process)
    }

    /// Records a report that `process` made after it was asked in `round`.
    pub fn record_report(&mut self, round: u32, process: Incarnation, report: &Report) {
        let is_current = round == self.round || Mutation::AcceptStaleReport.is_active();
        if is_current && !self.has_reported(process) {
            self.versions.insert(process, report.version);
            self.findings.merge(&report.findings);
        }
    }

    /// Ends the round if all of `required` have reported. These must be the processes that the
    /// coordinator or any reporter knows, except those that are drained or proven dead.
    pub fn finish_round(&mut self, required: &[Incarnation]) -> CensusProgress {
        let missing_count = (required.iter()).filter(|&&process| !self.has_reported(process));
        if missing_count.count() > usize::from(Mutation::CountSilenceAsDenial.is_active()) {
            return CensusProgress::Waiting;
        }
        let mut versions = std::mem::take(&mut self.versions);
        if Mutation::IgnoreArrivals.is_active() {
            versions.values_mut().for_each(|version| *version = 0);
        }
        let is_unchanged = |earlier: &BTreeMap<_, _>| {
            let mut newcomers = required.iter().filter(|it| !earlier.contains_key(*it));
            earlier
                .iter()
                .all(|(process, version)| match versions.get(process) {
                    None => Mutation::IgnoreDepartures.is_active(),
                    Some(latest) => latest == version,
                })
                && (newcomers.all(|it| versions.get(it).is_none_or(|&version| version == 0))
                    || Mutation::IgnoreNewcomers.is_active())
        };
        let mut findings = std::mem::take(&mut self.findings);
        self.round += 1;
        match self.previous.take() {
            Some((earlier_versions, earlier)) if is_unchanged(&earlier_versions) => {
                findings.merge(&earlier);
                CensusProgress::Complete(findings)
            }
            _ if Mutation::SingleCrashCensusRound.is_active() => CensusProgress::Complete(findings),
            _ => {
                versions.retain(|process, _| required.contains(process));
                self.previous = Some((versions, findings));
                CensusProgress::NextRound
            }
        }
    }
}
