//! What a member keeps on disk, and which of its writes are complete.

use std::collections::BTreeMap;

use prost::Message as _;
use quic_handoff_routing::Incarnation;

use crate::log_store::{LogStore, StoredLog};
use crate::replica::Replica;
use crate::state::{Record, RecordList, State};
use crate::{ProcessRecord, RegistryId};

/// What a starting process has found on its disk.
#[derive(Clone, Debug, Default)]
pub enum Storage {
    /// The member has no disk, so each of its processes is a new replica.
    #[default]
    Unavailable,
    /// The member has never run.
    Empty,
    /// The data of the latest [`StorageWrite`] that was confirmed, or of a later one.
    Current(Vec<u8>),
    /// The member has run before, and its data is missing, damaged or from a backup.
    Lost,
}

/// Data that must replace the stored data atomically.
#[derive(Clone, Debug)]
pub struct StorageWrite {
    /// The argument of [`Registry::confirm_write`](crate::Registry::confirm_write).
    pub number: u64,
    /// The data.
    pub bytes: Vec<u8>,
}

#[derive(prost::Message)]
struct StoredData {
    #[prost(fixed64, tag = "1")]
    replica_id: u64,
    #[prost(fixed64, tag = "2")]
    log_registry_id: u64,
    #[prost(message, optional, tag = "3")]
    log: Option<StoredLog>,
    #[prost(fixed64, tag = "4")]
    copy_registry_id: u64,
    #[prost(message, required, tag = "5")]
    copy: RecordList,
    #[prost(message, repeated, tag = "6")]
    unregistered: Vec<Record>,
}

pub(crate) type Processes = BTreeMap<Incarnation, ProcessRecord>;

/// The decoded form of [`Storage::Current`].
pub(crate) struct RestoredData {
    pub replica_id: u64,
    pub replica: Option<Replica>,
    pub copy_id: RegistryId,
    pub copy: State,
    /// What the earlier process knew beyond `copy`.
    pub unregistered: Processes,
}

impl RestoredData {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let data = StoredData::decode(bytes).ok()?;
        let log_id = RegistryId(data.log_registry_id);
        let replica = match &data.log {
            Some(log) => Some(Replica::new(
                log_id,
                data.replica_id,
                LogStore::decode(log)?,
            )?),
            None => None,
        };
        let unregistered = (data.unregistered.iter()).filter_map(ProcessRecord::from_record);
        Some(Self {
            replica_id: data.replica_id,
            replica,
            copy_id: RegistryId(data.copy_registry_id),
            copy: State::from_snapshot(data.copy),
            unregistered: (unregistered.map(|it| (it.endpoint.incarnation, it))).collect(),
        })
    }
}

pub(crate) fn encode_data<'a>(
    replica_id: u64,
    replica: Option<&Replica>,
    copy_id: RegistryId,
    copy: &State,
    unregistered: impl Iterator<Item = &'a ProcessRecord>,
) -> Vec<u8> {
    let data = StoredData {
        replica_id,
        log_registry_id: replica.map_or(0, |it| it.registry_id.0),
        log: replica.map(|it| it.store().encode()),
        copy_registry_id: copy_id.0,
        copy: copy.to_snapshot(),
        unregistered: unregistered.map(|it| it.to_record()).collect(),
    };
    data.encode_to_vec()
}

/// Numbers the changes of the stored data. One write is in progress at a time.
#[derive(Default)]
pub(crate) struct Writes {
    pub has_storage: bool,
    latest_number: u64,
    /// The latest change that Raft's messages must wait for.
    required_number: u64,
    started_number: u64,
    stored_number: u64,
}

impl Writes {
    /// Notes a change that nothing waits for.
    pub(crate) fn request_write(&mut self) {
        self.latest_number += 1;
    }

    /// Notes a change of Raft's vote or log.
    pub(crate) fn require_write(&mut self) {
        self.request_write();
        self.required_number = self.latest_number;
    }

    pub(crate) fn get_required_number(&self) -> u64 {
        self.required_number
    }

    pub(crate) fn is_write_required(&self) -> bool {
        self.started_number < self.required_number
    }

    pub(crate) fn is_stored(&self, number: u64) -> bool {
        !self.has_storage || number <= self.stored_number
    }

    /// Returns the number of the write that is due. With `is_last` it does not wait for the previous one.
    pub(crate) fn start_write(&mut self, is_last: bool) -> Option<u64> {
        let is_due = self.has_storage
            && (is_last || self.stored_number == self.started_number)
            && self.started_number < self.latest_number;
        is_due.then(|| {
            self.started_number = self.latest_number;
            self.started_number
        })
    }

    pub(crate) fn confirm_write(&mut self, number: u64) {
        self.stored_number = self.stored_number.max(number);
    }
}
