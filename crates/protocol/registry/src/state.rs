//! The replicated state: tables of records, each with the version of its latest change.
//!
//! Values are opaque to replication, so a replica keeps the tables and fields of a later release.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use prost::Message;
use quic_handoff_routing::{Endpoint, Incarnation, decode_address, encode_address};
use quic_handoff_types::ServerId;

use crate::Advertisement;

/// How many retired records remain. The rest of a site of 400 nodes and these fit in one message.
pub(crate) const MAX_RETIRED_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    /// A [`ProcessRecord`] for each incarnation.
    Processes = 0,
    /// One [`VoterList`].
    Voters = 1,
    /// A [`HoldValue`] for each server ID, and for each hash of a router's site address.
    Holds = 2,
    /// A [`Token`](crate::Token) for each token ID, or an empty value after its deletion.
    Tokens = 3,
    /// The server ID of each recent admission, or 0 for a router's.
    Admissions = 4,
    /// The server ID that was allocated last.
    LatestId = 5,
    /// A bitmap of the removed server IDs.
    RemovedIds = 6,
    /// One list of the latest removed members.
    RemovedAddresses = 7,
    /// One empty value, once a directory of groups has run in the site.
    Directory = 8,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Record {
    #[prost(uint32, tag = "1")]
    table: u32,
    #[prost(fixed64, tag = "2")]
    key: u64,
    #[prost(bytes = "vec", tag = "3")]
    value: Vec<u8>,
    /// Whether the record only overrules outdated copies, and may be deleted.
    #[prost(bool, tag = "4")]
    is_retired: bool,
    /// 0 in a log entry. [`State::apply_entry`] assigns it.
    #[prost(uint64, tag = "5")]
    version: u64,
}

impl Record {
    pub(crate) fn new(table: Table, key: u64, value: &impl Message, is_retired: bool) -> Self {
        Self {
            table: table as u32,
            key,
            value: value.encode_to_vec(),
            is_retired,
            version: 0,
        }
    }
}

/// The data of a log entry or a snapshot.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RecordList {
    #[prost(message, repeated, tag = "1")]
    pub records: Vec<Record>,
}

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessRecord {
    /// The node.
    pub server_id: ServerId,
    /// The process.
    pub endpoint: Endpoint,
    /// The version of the process's announcement that `is_drained` is from.
    pub state_version: u32,
    /// Whether it has drained.
    pub is_drained: bool,
    /// Whether it is evicted or proven dead. That is final.
    pub is_dead: bool,
    /// Whether its application has groups.
    pub uses_groups: bool,
    /// `None` if the process does not stop its groups at the end of a lease, so only a proof evicts it.
    pub eviction_timeout: Option<Duration>,
}

/// The wire form of [`ProcessRecord`], without the incarnation, which is the record's key.
#[derive(prost::Message)]
struct ProcessValue {
    #[prost(bytes = "vec", tag = "1")]
    site_address: Vec<u8>,
    #[prost(uint32, tag = "2")]
    server_id: u32,
    #[prost(uint32, tag = "3")]
    worker_count: u32,
    #[prost(uint32, tag = "4")]
    state_version: u32,
    #[prost(bool, tag = "5")]
    is_drained: bool,
    #[prost(bool, tag = "6")]
    is_dead: bool,
    #[prost(bool, tag = "7")]
    uses_groups: bool,
    #[prost(uint64, optional, tag = "8")]
    eviction_timeout_ms: Option<u64>,
}

impl ProcessRecord {
    /// An active process whose advertisement is unknown. Its worker count is 0.
    pub fn new(server_id: ServerId, endpoint: Endpoint) -> Self {
        Self {
            server_id,
            endpoint: Endpoint {
                worker_count: 0,
                ..endpoint
            },
            state_version: 0,
            is_drained: false,
            is_dead: false,
            uses_groups: false,
            eviction_timeout: None,
        }
    }

    /// Adds what only the process's own heartbeats say.
    pub fn set_advertisement(&mut self, worker_count: u8, advertisement: &Advertisement) {
        (self.endpoint.worker_count, self.uses_groups) = (worker_count, advertisement.uses_groups);
        self.eviction_timeout = advertisement.get_eviction_timeout();
    }

    /// Whether the process may hold a connection.
    pub fn is_active(&self) -> bool {
        !self.is_drained && !self.is_dead
    }

    /// Whether it has a later state, or a death, that `known` lacks.
    pub(crate) fn supersedes(&self, known: &Self) -> bool {
        !known.is_dead
            && (self.is_dead
                || self.state_version > known.state_version && self.is_drained != known.is_drained)
    }

    pub(crate) fn to_record(self) -> Record {
        let value = ProcessValue {
            site_address: encode_address(self.endpoint.site_address),
            server_id: self.server_id.0.into(),
            worker_count: self.endpoint.worker_count.into(),
            state_version: self.state_version,
            is_drained: self.is_drained,
            is_dead: self.is_dead,
            uses_groups: self.uses_groups,
            eviction_timeout_ms: self.eviction_timeout.map(|it| it.as_millis() as u64),
        };
        let key = self.endpoint.incarnation.0;
        Record::new(Table::Processes, key, &value, !self.is_active())
    }

    /// Returns `None` for a malformed record, or one of another table.
    pub(crate) fn from_record(record: &Record) -> Option<Self> {
        (record.table == Table::Processes as u32).then_some(())?;
        let value = ProcessValue::decode(&*record.value).ok()?;
        Some(Self {
            server_id: ServerId(value.server_id.try_into().ok()?),
            endpoint: Endpoint {
                site_address: decode_address(&value.site_address)?,
                incarnation: Incarnation(record.key),
                worker_count: value.worker_count.try_into().ok()?,
            },
            state_version: value.state_version,
            is_drained: value.is_drained,
            is_dead: value.is_dead,
            uses_groups: value.uses_groups,
            eviction_timeout: value.eviction_timeout_ms.map(Duration::from_millis),
        })
    }
}

/// The site address of each voter, by replica ID. It changes in the same entry as Raft's configuration.
#[derive(prost::Message)]
struct VoterList {
    #[prost(btree_map = "fixed64, bytes", tag = "1")]
    addresses: BTreeMap<u64, Vec<u8>>,
}

/// An operator's order to keep a member out of service, or without a `reason` its end.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct HoldValue {
    #[prost(string, optional, tag = "1")]
    pub reason: Option<String>,
}

impl HoldValue {
    pub(crate) fn to_record(&self, key: u64) -> Record {
        Record::new(Table::Holds, key, self, self.reason.is_none())
    }
}

/// A router has no server ID, so its hold belongs to its encoded site address.
pub(crate) fn compute_hold_key(server_id: Option<ServerId>, site_address: &[u8]) -> u64 {
    let hash_address = || quic_handoff_routing::hash_bytes(site_address) | 1 << 63;
    server_id.map_or_else(hash_address, |id| id.0.into())
}

pub(crate) type Voters = BTreeMap<u64, SocketAddr>;

pub(crate) fn encode_voters(voters: &Voters) -> Record {
    let addresses = (voters.iter().map(|(&id, &it)| (id, encode_address(it)))).collect();
    Record::new(Table::Voters, 0, &VoterList { addresses }, false)
}

#[derive(Clone, Default)]
pub(crate) struct State {
    /// The records by version.
    records: BTreeMap<u64, Record>,
    versions: BTreeMap<(u32, u64), u64>,
    retired_count: usize,
    /// The decoded records of [`Table::Processes`] and [`Table::Voters`].
    processes: BTreeMap<Incarnation, ProcessRecord>,
    voters: Voters,
}

impl State {
    pub(crate) fn from_snapshot(snapshot: RecordList) -> Self {
        let mut state = Self::default();
        state.merge_records(snapshot.records);
        state
    }

    pub(crate) fn to_snapshot(&self) -> RecordList {
        let records = self.records.values().cloned().collect();
        RecordList { records }
    }

    /// The version of the latest change.
    pub(crate) fn version(&self) -> u64 {
        self.records.last_key_value().map_or(0, |last| *last.0)
    }

    pub(crate) fn processes(&self) -> &BTreeMap<Incarnation, ProcessRecord> {
        &self.processes
    }

    pub(crate) fn voters(&self) -> &Voters {
        &self.voters
    }

    pub(crate) fn get_hold(&self, key: u64) -> HoldValue {
        (self.get_value(Table::Holds, key)).unwrap_or_default()
    }

    pub(crate) fn has_directory(&self) -> bool {
        self.iter_keys(Table::Directory).next().is_some()
    }

    pub(crate) fn get_value<T: Message + Default>(&self, table: Table, key: u64) -> Option<T> {
        let record = (self.records).get(self.versions.get(&(table as u32, key))?)?;
        T::decode(&*record.value).ok()
    }

    pub(crate) fn iter_keys(&self, table: Table) -> impl Iterator<Item = u64> {
        let range = (table as u32, 0)..=(table as u32, u64::MAX);
        self.versions.range(range).map(|((_, key), _)| *key)
    }

    /// The number of machines that may hold connections.
    pub(crate) fn count_active_nodes(&self) -> usize {
        let processes = self.processes.values();
        (processes.filter(|it| it.is_active() && !it.server_id.is_interim())).count()
    }

    /// A copy that has another count at the same version has missed a record that was deleted since.
    pub(crate) fn count_current_records(&self) -> u64 {
        (self.records.len() - self.retired_count) as u64
    }

    /// The records that have changed after `version`, oldest first.
    pub(crate) fn iter_changes(&self, version: u64) -> impl Iterator<Item = &Record> {
        (self.records.range(version.saturating_add(1)..)).map(|entry| entry.1)
    }

    /// Applies the records of a committed log entry.
    pub(crate) fn apply_entry(&mut self, mut records: Vec<Record>) {
        for (record, version) in records.iter_mut().zip(self.version() + 1..) {
            record.version = version;
        }
        self.merge_records(records);
    }

    /// Adds those of `records` that follow the latest change.
    pub(crate) fn merge_records(&mut self, records: Vec<Record>) {
        for record in records {
            if record.version > self.version() {
                self.insert_record(record);
            }
        }
        while self.retired_count > MAX_RETIRED_COUNT
            && let Some(oldest) = self.records.values().find(|it| it.is_retired)
        {
            self.remove_record(oldest.table, oldest.key);
        }
    }

    fn insert_record(&mut self, record: Record) {
        self.remove_record(record.table, record.key);
        if let Some(process) = ProcessRecord::from_record(&record) {
            self.processes.insert(process.endpoint.incarnation, process);
        } else if record.table == Table::Voters as u32 {
            let list = VoterList::decode(&*record.value).unwrap_or_default();
            self.voters = (list.addresses.iter())
                .filter_map(|(&id, bytes)| Some((id, decode_address(bytes)?)))
                .collect();
        }
        self.retired_count += usize::from(record.is_retired);
        (self.versions).insert((record.table, record.key), record.version);
        self.records.insert(record.version, record);
    }

    fn remove_record(&mut self, table: u32, key: u64) {
        let version = self.versions.remove(&(table, key));
        if let Some(record) = version.and_then(|it| self.records.remove(&it)) {
            self.retired_count -= usize::from(record.is_retired);
        }
        if table == Table::Processes as u32 {
            self.processes.remove(&Incarnation(key));
        }
    }
}
