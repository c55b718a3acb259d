//! Which processes may hold groups.
//!
//! The invariant is that every registered process has every other live, registered process in its
//! registry. A process registers when all in its registry have acknowledged it, and a registered one has
//! after that confirmed that the registry lacks nobody. A process comes out of the registries only by
//! leaving or by a proof of its death, never by silence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use quic_handoff_types::mutation::Mutation;
use serde::{Deserialize, Serialize};

use crate::Process;

const DEAD_TERM: u32 = u32::MAX - 1;
/// The most records of departed processes. They only overrule outdated registries.
const MAX_DEPARTED_COUNT: usize = 512;

/// What a registry says about one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Record {
    /// It is odd while the process may hold groups. It only rises, so the higher one is newer.
    pub term: u32,
    /// The number of its workers.
    pub worker_count: u8,
    /// Its site address.
    pub address: SocketAddr,
}

impl Record {
    fn is_member(&self) -> bool {
        self.term % 2 == 1
    }
}

/// Announces the sender's record, and may ask for a comparison of registries.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hello {
    record: Record,
    /// The sender's version and its registry.
    comparison: Option<(u32, Vec<(Process, Record)>)>,
}

/// Acknowledges a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Welcome {
    acknowledged_term: u32,
    is_registered: bool,
    /// The version in the hello, and the sender's registry.
    comparison: Option<(u32, Vec<(Process, Record)>)>,
}

impl Welcome {
    /// Makes it acknowledge the hello without confirming its registry.
    pub fn remove_comparison(&mut self) {
        self.comparison = None;
    }
}

/// One process's registry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProcessRegistry {
    local: Process,
    records: BTreeMap<Process, Record>,
    /// The departed processes in `records`, oldest first.
    departed: VecDeque<Process>,
    /// It rises with each change of `records` or `acknowledged_by`.
    version: u32,
    /// The processes that have the local record of the current term.
    acknowledged_by: BTreeSet<Process>,
    /// The processes that have found this version complete, without being registered.
    confirmed_by: BTreeSet<Process>,
    is_registered: bool,
}

impl ProcessRegistry {
    /// The registry of a process that has just started, and is not on it yet.
    pub fn new(local: Process, worker_count: u8, address: SocketAddr) -> Self {
        let record = Record {
            term: 0,
            worker_count,
            address,
        };
        Self {
            local,
            records: [(local, record)].into(),
            departed: VecDeque::new(),
            version: 0,
            acknowledged_by: [local].into(),
            confirmed_by: BTreeSet::new(),
            is_registered: false,
        }
    }

    /// Whether the process may hold groups and run recoveries.
    pub fn is_registered(&self) -> bool {
        self.is_registered
    }

    /// A number that changes whenever [`members`](Self::members) does.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// The processes that may hold groups, with their worker counts.
    pub fn members(&self) -> impl Iterator<Item = (Process, u8)> {
        let members = self.records.iter().filter(|(_, record)| record.is_member());
        members.map(|(process, record)| (*process, record.worker_count))
    }

    /// Whether `process` may hold groups.
    pub fn is_member(&self, process: Process) -> bool {
        self.records.get(&process).is_some_and(Record::is_member)
    }

    /// Whether `process` has acknowledged the local process's latest entry or departure.
    pub fn is_acknowledged_by(&self, process: Process) -> bool {
        self.acknowledged_by.contains(&process)
    }

    /// Whether it has a record of `process`, as a member or as one that has left.
    pub fn has_record(&self, process: Process) -> bool {
        self.records.contains_key(&process)
    }

    /// Counts the local record as acknowledged by `process`, which must learn of the local process in
    /// another way before it finishes a recovery or confirms a registry.
    pub fn waive_acknowledgment(&mut self, process: Process) {
        if self.acknowledged_by.insert(process) {
            self.advance_version();
        }
    }

    /// Whether every member has acknowledged the local record.
    pub fn is_acknowledged_by_members(&self) -> bool {
        (self.members()).all(|(process, _)| self.is_acknowledged_by(process))
    }

    /// Whether `process` has found the registry complete since it last changed.
    pub fn is_confirmed_by(&self, process: Process) -> bool {
        process == self.local || self.confirmed_by.contains(&process)
    }

    /// How many processes have done so.
    pub fn count_confirmations(&self) -> usize {
        self.confirmed_by.len()
    }

    /// Starts to register, or leaves. A process may leave only while it holds no group.
    pub fn set_member(&mut self, is_member: bool) {
        let mut record = self.records[&self.local];
        if record.is_member() != is_member {
            record.term += 1;
            self.records.insert(self.local, record);
            self.acknowledged_by = [self.local].into();
            self.is_registered = false;
            self.advance_version();
        }
    }

    /// Removes a process that is proven dead.
    pub fn record_death(&mut self, process: Process) {
        if let Some(&record) = self.records.get(&process) {
            let term = DEAD_TERM;
            self.merge_record(process, Record { term, ..record });
        }
    }

    /// The message that announces the local process. With `compares` it also exchanges registries.
    pub fn create_hello(&self, compares: bool) -> Hello {
        Hello {
            record: self.records[&self.local],
            comparison: compares.then(|| (self.version, self.list_records())),
        }
    }

    /// Handles a hello of `sender`, and returns the answer.
    pub fn handle_hello(&mut self, sender: Process, hello: &Hello) -> Welcome {
        self.merge_record(sender, hello.record);
        let comparison = hello.comparison.as_ref().map(|(version, records)| {
            self.merge_process_registry(records);
            (*version, self.list_records())
        });
        Welcome {
            acknowledged_term: hello.record.term,
            is_registered: self.is_registered,
            comparison,
        }
    }

    /// Handles an answer of `sender`.
    pub fn handle_welcome(&mut self, sender: Process, welcome: &Welcome) {
        if welcome.acknowledged_term == self.records[&self.local].term
            && self.acknowledged_by.insert(sender)
        {
            self.advance_version();
        }
        let Some((version, records)) = &welcome.comparison else {
            return;
        };
        self.merge_process_registry(records);
        let is_acknowledged =
            self.is_acknowledged_by_members() || Mutation::RegisterUnacknowledged.is_active();
        // An equal version shows that the hello left after the last acknowledgment arrived.
        if *version == self.version && is_acknowledged && self.is_member(self.local) {
            self.is_registered |= welcome.is_registered;
            if !self.is_registered {
                self.confirmed_by.insert(sender);
            }
        }
    }

    /// Registers without a registered process, if every member and all of `contacts` have confirmed the
    /// registry. `contacts` must include the site's seeds, through which two bootstrapping processes learn of each
    /// other.
    pub fn bootstrap_site(&mut self, contacts: impl IntoIterator<Item = Process>) {
        let is_confirmed = (self.members().map(|(process, _)| process))
            .chain(contacts)
            .all(|process| self.is_confirmed_by(process));
        self.is_registered |= is_confirmed && self.is_member(self.local);
    }

    fn list_records(&self) -> Vec<(Process, Record)> {
        self.records.clone().into_iter().collect()
    }

    fn merge_process_registry(&mut self, records: &[(Process, Record)]) {
        for &(process, record) in records {
            // Departures are not passed on to new processes, so a rolling restart forgets them.
            if record.is_member() || self.records.contains_key(&process) {
                self.merge_record(process, record);
            }
        }
    }

    fn merge_record(&mut self, process: Process, mut record: Record) {
        // Only one process can bind an address, and this one has.
        if record.address == self.records[&self.local].address {
            record.term = DEAD_TERM;
        }
        let known_term = self.records.get(&process).map(|known| known.term);
        if process == self.local || known_term >= Some(record.term) {
            return;
        }
        self.records.insert(process, record);
        self.advance_version();
        self.departed.retain(|departed| *departed != process);
        if !record.is_member() {
            self.departed.push_back(process);
        }
        if self.departed.len() > MAX_DEPARTED_COUNT
            && let Some(oldest) = self.departed.pop_front()
        {
            self.records.remove(&oldest);
            self.acknowledged_by.remove(&oldest);
        }
    }

    fn advance_version(&mut self) {
        self.version += 1;
        self.confirmed_by.clear();
    }
}
