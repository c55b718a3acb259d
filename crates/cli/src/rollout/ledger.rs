//! The state and the report that a rollout's threads share.

use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use quic_handoff_types::ServerId;

use super::report::Report;
use super::state::{NodeRecord, RolloutState, UnreportedResults};
use crate::output::print_progress;
use crate::site::NodeAddress;

pub struct Ledger<'a> {
    path: &'a Path,
    entries: Mutex<Entries>,
    /// The `version` in the file. Its lock serializes the writes.
    saved_version: Mutex<u64>,
}

pub struct Entries {
    pub state: RolloutState,
    pub report: Report,
    version: u64,
    /// The first failure that has stopped the rollout.
    stop_reason: Option<String>,
}

impl<'a> Ledger<'a> {
    /// The report starts with what an interrupted run has not reported.
    pub fn new(path: &'a Path, state: RolloutState, remaining: Vec<ServerId>) -> Self {
        let report = Report {
            remaining,
            failures: state.unreported.failures.clone(),
            lost: state.unreported.lost,
            unrecovered: state.unreported.unrecovered,
            closed: state.unreported.closed,
            ..Report::default()
        };
        Self {
            path,
            entries: Mutex::new(Entries {
                state,
                stop_reason: report.failures.first().cloned(),
                report,
                version: 0,
            }),
            saved_version: Mutex::new(0),
        }
    }

    pub fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        lock_mutex(&self.entries)
    }

    pub fn get_record(&self, server_id: ServerId) -> NodeRecord {
        self.lock_entries().state.nodes[&server_id]
    }

    pub fn get_node(&self, server_id: ServerId) -> NodeAddress {
        let address = self.get_record(server_id).address;
        NodeAddress { server_id, address }
    }

    pub fn list_nodes(&self) -> Vec<NodeAddress> {
        (self.lock_entries().state.nodes.iter())
            .map(|(&server_id, &NodeRecord { address, .. })| NodeAddress { server_id, address })
            .collect()
    }

    /// Returns once the change is on disk. One write serves all threads that wait meanwhile.
    pub fn update_record(
        &self,
        server_id: ServerId,
        update: impl FnOnce(&mut NodeRecord),
    ) -> Result<()> {
        let version = {
            let mut entries = self.lock_entries();
            entries.state.nodes.entry(server_id).and_modify(update);
            entries.version += 1;
            entries.version
        };
        let mut saved_version = lock_mutex(&self.saved_version);
        if *saved_version < version {
            let (state, version) = self.lock_entries().create_snapshot();
            state.save(self.path)?;
            *saved_version = version;
        }
        Ok(())
    }

    /// Stops the rollout: nodes in progress are finished, and no other is started.
    pub fn record_failure(&self, failure: String) {
        (self.lock_entries().stop_reason).get_or_insert_with(|| failure.clone());
        self.record_tolerated_failure(failure);
    }

    /// The rollout continues, and reports `failure` at its end.
    pub fn record_tolerated_failure(&self, failure: String) {
        let failures = &mut self.lock_entries().report.failures;
        if !failures.contains(&failure) {
            print_progress(&failure);
            failures.push(failure);
        }
    }

    pub fn get_stop_reason(&self) -> Option<String> {
        self.lock_entries().stop_reason.clone()
    }

    /// Saves the state without the results, which the caller must then print.
    pub fn take_report(&self) -> Report {
        let Entries { state, report, .. } = &mut *self.lock_entries();
        state.unreported = UnreportedResults::default();
        let error = state.save(self.path).err();
        (report.failures).extend(error.map(|error| format!("{error:#}")));
        std::mem::take(report)
    }
}

impl Entries {
    fn create_snapshot(&self) -> (RolloutState, u64) {
        let unreported = UnreportedResults {
            failures: self.report.failures.clone(),
            lost: self.report.lost,
            unrecovered: self.report.unrecovered,
            closed: self.report.closed,
        };
        let state = RolloutState {
            unreported,
            ..self.state.clone()
        };
        (state, self.version)
    }
}

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}
