//! The entries of a replication log, and the replicas that a standby builds from them.
//!
//! An entry is [`LOG_FORMAT_VERSION`] and any number of records. A record has a kind (1 byte), the
//! key of a connection or group (7 bytes), the length of its body (4 bytes) and that body. Integers
//! are little-endian. The standby interprets only the groups' headers before a takeover.

use std::mem::MaybeUninit;

use quic_handoff_types::{ConnectionKey, Instant, SecretBytes};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bundle_header::Content;
use crate::{Bundle, Group};

/// The first byte of each entry.
pub const LOG_FORMAT_VERSION: u8 = 1;
/// The memory of a replica besides its bytes.
const REPLICA_OVERHEAD: usize = 128;
/// The CPU prefetches the rest of a longer copy by itself.
const MAX_PREFETCH_LENGTH: usize = 512;

/// What a record does to the replica of its key. All but `Start` ignore an absent replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// Creates or replaces the replica. The body is its base.
    Start = 1,
    /// Replaces the base: the snapshot of the state that rarely changes.
    Base = 2,
    /// Adds a delta, which is relative to the previous one since `Start` or `Restart`.
    Delta = 3,
    /// Removes the replica.
    Remove = 4,
    /// Replaces the deltas with one that is relative to nothing. The base stays.
    Restart = 5,
}

/// Appends a record whose body `write_body` appends. Returns the length of that body.
#[inline]
pub fn append_record(
    entry: &mut Vec<u8>,
    kind: RecordKind,
    key: ConnectionKey,
    write_body: impl FnOnce(&mut Vec<u8>),
) -> usize {
    entry.extend_from_slice(&(key.to_bits() << 8 | kind as u64).to_le_bytes());
    entry.extend_from_slice(&[0; 4]);
    let start = entry.len();
    write_body(entry);
    let length = entry.len() - start;
    entry[start - 4..start].copy_from_slice(&(length as u32).to_le_bytes());
    length
}

#[inline]
fn read_record<'a>(input: &mut &'a [u8]) -> Option<(RecordKind, ConnectionKey, &'a [u8])> {
    use RecordKind::{Base, Delta, Remove, Restart, Start};

    let (head, rest) = input.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let kind = *[Start, Base, Delta, Remove, Restart].get(usize::from(head[0]).checked_sub(1)?)?;
    *input = rest;
    let key = ConnectionKey::from_bits(u64::from_le_bytes(*head) >> 8);
    Some((kind, key, body))
}

/// Why a standby cannot apply an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    /// The entry does not start with [`LOG_FORMAT_VERSION`].
    #[error("log entry has format version {0:?}, but must have {LOG_FORMAT_VERSION}")]
    UnsupportedVersion(Option<u8>),
    /// A record is truncated or of an unknown kind.
    #[error("log entry has a malformed record at offset {0}")]
    Malformed(usize),
    /// The store has no room for the entry.
    #[error("replicas of up to {size} bytes would exceed the limit of {max_size}")]
    Full {
        /// The store's size if the entry replaced nothing.
        size: usize,
        /// The store's limit.
        max_size: usize,
    },
}

/// The standby's copy of one connection or group.
pub struct Replica {
    /// A snapshot or a bundle, without streams, sent packets and the application's state.
    pub base: SecretBytes,
    /// The concatenated bodies of the deltas.
    pub deltas: Vec<u8>,
    /// When the latest record arrived.
    pub updated_at: Instant,
}

impl Replica {
    /// The header and the members of a group's replica, or `None` for a connection's.
    pub fn decode_group(&self) -> Option<(Group, Vec<ConnectionKey>)> {
        let bundle = Bundle::decode(&self.base).ok()??;
        let members = bundle.parts.iter().map(|it| ConnectionKey::from_bits(it.0));
        match bundle.content {
            Content::Group(group) => Some((group, members.collect())),
            Content::Join(_) => None,
        }
    }

    fn count_bytes(&self) -> usize {
        REPLICA_OVERHEAD + self.base.len() + self.deltas.len()
    }
}

/// The replicas of one log, in bounded memory.
pub struct ReplicaStore {
    /// Nodes draw keys at random, so a fast hash is safe.
    replicas: FxHashMap<ConnectionKey, Replica>,
    group_keys: FxHashSet<ConnectionKey>,
    size: usize,
    max_size: usize,
    /// When the owner was last heard, once it is being replaced.
    pub silence_start: Instant,
}

impl ReplicaStore {
    /// An empty store for up to `max_size` bytes. It accepts a log from any entry on.
    pub fn new(max_size: usize) -> Self {
        Self {
            replicas: FxHashMap::default(),
            group_keys: FxHashSet::default(),
            size: 0,
            silence_start: Instant::NEVER,
            max_size,
        }
    }

    /// Passes the memory that [`Self::apply_entry`] will write for `entry` to `prefetch`, so that the
    /// cache misses overlap.
    #[inline]
    pub fn prefetch_entry(&mut self, entry: &[u8], prefetch: impl Fn(&[MaybeUninit<u8>])) {
        let mut records = entry.get(1..).unwrap_or_default();
        while let Some((kind, key, body)) = read_record(&mut records) {
            if let (RecordKind::Delta, Some(replica)) = (kind, self.replicas.get_mut(&key)) {
                let spare = replica.deltas.spare_capacity_mut();
                prefetch(&spare[..body.len().min(spare.len()).min(MAX_PREFETCH_LENGTH)]);
            }
        }
    }

    /// Applies all records of `entry`, or none.
    pub fn apply_entry(&mut self, now: Instant, entry: &[u8]) -> Result<(), ReplicaError> {
        let Some((&LOG_FORMAT_VERSION, mut records)) = entry.split_first() else {
            return Err(ReplicaError::UnsupportedVersion(entry.first().copied()));
        };
        let (mut unchecked, mut size) = (records, self.size + records.len());
        while !unchecked.is_empty() {
            let offset = entry.len() - unchecked.len();
            let (kind, ..) = read_record(&mut unchecked).ok_or(ReplicaError::Malformed(offset))?;
            size += usize::from(kind == RecordKind::Start) * REPLICA_OVERHEAD;
        }
        if size > self.max_size {
            let max_size = self.max_size;
            return Err(ReplicaError::Full { size, max_size });
        }
        while let Some((kind, key, body)) = read_record(&mut records) {
            self.apply_record(now, kind, key, body);
        }
        Ok(())
    }

    #[inline]
    fn apply_record(&mut self, now: Instant, kind: RecordKind, key: ConnectionKey, body: &[u8]) {
        let replica = match (kind, self.replicas.get_mut(&key)) {
            (RecordKind::Remove, _) => return drop(self.take_replica(key)),
            (_, Some(replica)) => replica,
            (RecordKind::Start, None) => {
                self.size += REPLICA_OVERHEAD;
                self.replicas.entry(key).or_insert(Replica {
                    base: SecretBytes::default(),
                    deltas: Vec::new(),
                    updated_at: now,
                })
            }
            (_, None) => return,
        };
        self.size -= replica.count_bytes();
        if matches!(kind, RecordKind::Start | RecordKind::Restart) {
            // The next series of deltas is about as long as the previous one.
            if replica.deltas.capacity() > 4 * replica.deltas.len() {
                replica.deltas.shrink_to(2 * replica.deltas.len());
            }
            replica.deltas.clear();
        }
        replica.updated_at = now;
        match kind {
            RecordKind::Delta | RecordKind::Restart => replica.deltas.extend_from_slice(body),
            _ => replica.base = body.to_vec().into(),
        }
        if kind == RecordKind::Start && replica.decode_group().is_some() {
            self.group_keys.insert(key);
        }
        self.size += replica.count_bytes();
    }

    /// Removes the replica of `key`.
    pub fn take_replica(&mut self, key: ConnectionKey) -> Option<Replica> {
        let replica = self.replicas.remove(&key)?;
        self.group_keys.remove(&key);
        self.size -= replica.count_bytes();
        Some(replica)
    }

    /// Moves the replicas of `keys`, and those of each group's members, into a store of their own.
    pub fn split_off(&mut self, keys: &[ConnectionKey]) -> Self {
        let (mut other, mut keys) = (Self::new(self.max_size), keys.to_vec());
        other.silence_start = self.silence_start;
        while let Some(key) = keys.pop() {
            if let Some(replica) = self.take_replica(key) {
                if let Some((_, members)) = replica.decode_group() {
                    keys.extend(members);
                    other.group_keys.insert(key);
                }
                other.size += replica.count_bytes();
                other.replicas.insert(key, replica);
            }
        }
        other
    }

    /// The replicas, with their keys.
    pub fn iter(&self) -> impl Iterator<Item = (ConnectionKey, &Replica)> {
        self.replicas.iter().map(|(key, replica)| (*key, replica))
    }

    /// The replicas of groups, with their keys.
    pub fn iter_groups(&self) -> impl Iterator<Item = (ConnectionKey, &Replica)> {
        (self.group_keys.iter()).map(|key| (*key, &self.replicas[key]))
    }

    /// The keys of all connections and groups.
    pub fn keys(&self) -> impl Iterator<Item = ConnectionKey> {
        self.replicas.keys().copied()
    }

    /// Whether the store has a replica of `key`.
    pub fn contains(&self, key: ConnectionKey) -> bool {
        self.replicas.contains_key(&key)
    }

    /// The number of connections and groups.
    pub fn len(&self) -> usize {
        self.replicas.len()
    }

    /// Whether the store has no replica.
    pub fn is_empty(&self) -> bool {
        self.replicas.is_empty()
    }

    /// The bytes that count against the limit. The allocations are up to twice as large.
    pub fn count_bytes(&self) -> usize {
        self.size
    }
}

#[cfg(test)]
mod tests {
    use super::RecordKind::{Base, Delta, Remove, Restart, Start};
    use super::*;

    const KEY: ConnectionKey = ConnectionKey::from_bits(7);
    const NOW: Instant = Instant::from_micros(1);

    fn encode_entry(records: &[(RecordKind, &[u8])]) -> Vec<u8> {
        let mut entry = vec![LOG_FORMAT_VERSION];
        for (kind, body) in records {
            append_record(&mut entry, *kind, KEY, |it| it.extend_from_slice(body));
        }
        entry
    }

    #[test]
    fn replica_has_the_latest_base_and_the_deltas_since_its_start() {
        let mut store = ReplicaStore::new(1000);
        let early = encode_entry(&[(Delta, b"0"), (Base, b"0"), (Remove, b"")]);
        store.apply_entry(NOW, &early).unwrap();
        assert!(store.is_empty());
        let first = encode_entry(&[(Start, b"a"), (Delta, b"1"), (Start, b"b"), (Delta, b"2")]);
        let second = encode_entry(&[(Base, b"c"), (Delta, b"3")]);
        store.apply_entry(NOW, &first).unwrap();
        store.apply_entry(NOW, &second).unwrap();
        let replica = store.take_replica(KEY).unwrap();
        assert_eq!([&replica.base[..], &replica.deltas], [&b"c"[..], b"23"]);
        assert_eq!(store.count_bytes(), 0);
    }

    #[test]
    fn restart_keeps_the_base_and_creates_no_replica() {
        let mut store = ReplicaStore::new(1000);
        let restart = encode_entry(&[(Restart, b"2"), (Delta, b"3")]);
        store.apply_entry(NOW, &restart).unwrap();
        assert!(store.is_empty());
        let first = encode_entry(&[(Start, b"a"), (Delta, b"1")]);
        store.apply_entry(NOW, &first).unwrap();
        store.apply_entry(NOW, &restart).unwrap();
        let replica = store.take_replica(KEY).unwrap();
        assert_eq!([&replica.base[..], &replica.deltas], [&b"a"[..], b"23"]);
        assert_eq!(store.count_bytes(), 0);
    }

    #[test]
    fn refused_entry_changes_nothing() {
        let mut store = ReplicaStore::new(1000);
        let entry = encode_entry(&[(Start, b"a"), (Delta, &[0; 1000])]);
        let result = store.apply_entry(NOW, &entry);
        assert!(matches!(result, Err(ReplicaError::Full { .. })));
        let result = store.apply_entry(NOW, &entry[..100]);
        assert_eq!(result, Err(ReplicaError::Malformed(14)));
        let result = store.apply_entry(NOW, &[2]);
        assert_eq!(result, Err(ReplicaError::UnsupportedVersion(Some(2))));
        assert!(store.is_empty());
    }
}
