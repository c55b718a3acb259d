//! A replica's log and applied state in memory, and their stored form.

use std::collections::VecDeque;

use prost::Message as _;
use protobuf::Message as _;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::state::{RecordList, State};

/// How many applied entries remain, so that a short delay of a voter needs no snapshot.
const RETAINED_ENTRY_COUNT: u64 = 64;

#[derive(Default)]
pub(crate) struct LogStore {
    pub hard_state: HardState,
    pub configuration: ConfState,
    pub state: State,
    pub applied_index: u64,
    /// The index and the term of the entry before `entries`.
    base_index: u64,
    base_term: u64,
    entries: VecDeque<Entry>,
}

/// Each field holds the encoding of a type of `raft`.
#[derive(prost::Message)]
pub(crate) struct StoredLog {
    #[prost(bytes = "vec", tag = "1")]
    hard_state: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    snapshot: Vec<u8>,
    /// The entries after the snapshot.
    #[prost(bytes = "vec", repeated, tag = "3")]
    entries: Vec<Vec<u8>>,
}

pub(crate) fn encode_raft_type(message: &impl protobuf::Message) -> Vec<u8> {
    (message.write_to_bytes()).expect("the types of raft have no required field")
}

impl LogStore {
    /// The log of a new registry, whose only voter is `replica_id`. Other replicas start from a snapshot.
    pub(crate) fn create(replica_id: u64, state: State) -> Self {
        Self {
            hard_state: HardState {
                term: 1,
                commit: 1,
                ..HardState::default()
            },
            configuration: ConfState::from(([replica_id], [])),
            state,
            applied_index: 1,
            base_index: 1,
            base_term: 1,
            entries: VecDeque::new(),
        }
    }

    pub(crate) fn decode(stored: &StoredLog) -> Option<Self> {
        let mut store = Self::default();
        store.restore_snapshot(&Snapshot::parse_from_bytes(&stored.snapshot).ok()?);
        store.hard_state = HardState::parse_from_bytes(&stored.hard_state).ok()?;
        store.hard_state.commit = store.hard_state.commit.max(store.applied_index);
        for bytes in &stored.entries {
            (store.entries).push_back(Entry::parse_from_bytes(bytes).ok()?);
        }
        Some(store)
    }

    pub(crate) fn iter_unapplied_entries(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.iter()).filter(|entry| entry.index > self.applied_index)
    }

    pub(crate) fn encode(&self) -> StoredLog {
        StoredLog {
            hard_state: encode_raft_type(&self.hard_state),
            snapshot: encode_raft_type(&self.create_snapshot()),
            entries: self
                .iter_unapplied_entries()
                .map(encode_raft_type)
                .collect(),
        }
    }

    pub(crate) fn restore_snapshot(&mut self, snapshot: &Snapshot) {
        let metadata = snapshot.get_metadata();
        let records = RecordList::decode(snapshot.get_data()).unwrap_or_default();
        self.state = State::from_snapshot(records);
        self.configuration = metadata.get_conf_state().clone();
        (self.base_index, self.base_term) = (metadata.index, metadata.term);
        self.applied_index = metadata.index;
        self.entries.clear();
    }

    /// Replaces the entries from the index of the first of `entries` on.
    pub(crate) fn append_entries(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            (self.entries).truncate((first.index - self.base_index - 1) as usize);
            self.entries.extend(entries.iter().cloned());
        }
    }

    /// Applies the encoded `records` of the entry at `index`.
    pub(crate) fn apply_entry(&mut self, index: u64, records: &[u8]) {
        (self.state).apply_entry(RecordList::decode(records).unwrap_or_default().records);
        self.applied_index = index;
        while self.base_index + RETAINED_ENTRY_COUNT < index
            && let Some(entry) = self.entries.pop_front()
        {
            (self.base_index, self.base_term) = (entry.index, entry.term);
        }
    }

    fn create_snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::default();
        snapshot.set_data(self.state.to_snapshot().encode_to_vec().into());
        let metadata = snapshot.mut_metadata();
        metadata.index = self.applied_index;
        metadata.term = raft::Storage::term(self, self.applied_index).unwrap_or_default();
        metadata.set_conf_state(self.configuration.clone());
        snapshot
    }
}

impl raft::Storage for LogStore {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (hard_state, configuration) = (self.hard_state.clone(), self.configuration.clone());
        Ok(RaftState::new(hard_state, configuration))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let start = (low.checked_sub(self.base_index + 1)).ok_or(StorageError::Compacted)?;
        let range = self.entries.iter().skip(start as usize);
        let mut entries = range.take((high - low) as usize).cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match (index.checked_sub(self.base_index)).ok_or(StorageError::Compacted)? {
            0 => Ok(self.base_term),
            offset => {
                let entry = self.entries.get(offset as usize - 1);
                Ok(entry.ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base_index + self.entries.len() as u64)
    }

    fn snapshot(&self, _request_index: u64, _recipient: u64) -> raft::Result<Snapshot> {
        Ok(self.create_snapshot())
    }
}
