//! Which processes have owned each connection, and so may have issued its IDs and reset tokens.
//!
//! After a crash, this is how a worker reports the connections that have outlived the dead process.

use quic_handoff_routing::{Incarnation, MAX_COMMITTED_KEYS, SurvivorReport, SurvivorSet};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ConnectionKey, ServerId, ShardedMap};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::connections::{ConnectionTable, Departures, Owner, Phase};

/// Stands for every process. A history has it after it was lost or has grown too long.
const ANY_OWNER: u64 = u64::MAX;
const MAX_OWNER_COUNT: usize = 64;
/// How many low bits of an owner are those of its incarnation. The others are its server ID.
const INCARNATION_BITS: u32 = 48;
/// Entries of connections that have left are removed once they are this many, and half of all.
const MIN_STALE_COUNT: usize = 64;

pub(crate) struct OwnerHistory {
    local: u64,
    /// The earlier owners of the connections that arrived by a handoff.
    owners: ShardedMap<ConnectionKey, SmallVec<[u64; 2]>>,
    /// The process at the other end of each peer link.
    linked_processes: FxHashMap<ServerId, Incarnation>,
    /// The target of each connection's latest freeze.
    targets: FxHashMap<ConnectionKey, Incarnation>,
    /// How many of the connections that have left for a dead process a report lists.
    max_committed_count: usize,
    subjects: Vec<QuerySubject>,
    /// For each earlier owner, how often one of its connections has arrived.
    arrival_counts: FxHashMap<u64, u64>,
}

struct QuerySubject {
    process: Incarnation,
    owner: u64,
}

impl OwnerHistory {
    pub(crate) fn new(server_id: ServerId, incarnation: Incarnation, worker_count: u8) -> Self {
        Self {
            local: encode_owner(server_id, incarnation),
            owners: ShardedMap::default(),
            linked_processes: FxHashMap::default(),
            targets: FxHashMap::default(),
            max_committed_count: MAX_COMMITTED_KEYS / usize::from(worker_count.max(1)),
            subjects: Vec::new(),
            arrival_counts: FxHashMap::default(),
        }
    }

    pub(super) fn record_link(&mut self, peer: ServerId, incarnation: Incarnation) {
        self.linked_processes.insert(peer, incarnation);
    }

    pub(crate) fn get_linked_process(&self, peer: ServerId) -> Option<Incarnation> {
        self.linked_processes.get(&peer).copied()
    }

    /// Whether another process has ever owned `key`.
    pub(crate) fn has_other_owner(&self, key: ConnectionKey) -> bool {
        (self.owners.get(&key)).is_some_and(|owners| owners[..] != [self.local])
    }

    /// The owners of `key` for its snapshot, this process included.
    pub(super) fn list_owners(&self, key: ConnectionKey) -> Vec<u64> {
        let earlier =
            (self.owners.get(&key)).filter(|_| !Mutation::ForgetEarlierOwners.is_active());
        let mut owners = earlier.map_or_else(Vec::new, |owners| owners.to_vec());
        if !owners.contains(&self.local) {
            owners.push(self.local);
        }
        owners
    }

    /// Records the `owners` of a snapshot. Its connection must enter the table before the
    /// next [`Self::remove_stale`].
    pub(super) fn record_arrival(&mut self, key: ConnectionKey, owners: &[u64]) {
        let owners: &[u64] = match owners.len() {
            1..=MAX_OWNER_COUNT => owners,
            _ => &[ANY_OWNER],
        };
        for &owner in owners {
            *self.arrival_counts.entry(owner).or_default() += 1;
        }
        self.owners.insert(key, owners.into());
    }

    /// Records that `key` is frozen for the process that the link to `target` reaches.
    pub(super) fn record_freeze(&mut self, key: ConnectionKey, target: ServerId) {
        match self.linked_processes.get(&target) {
            Some(&process) => self.targets.insert(key, process),
            None => self.targets.remove(&key),
        };
    }

    /// The process for which the connection `key` was last frozen.
    pub(crate) fn get_target(&self, key: ConnectionKey) -> Option<Incarnation> {
        self.targets.get(&key).copied()
    }

    /// Like [`Self::get_target`], for a connection that has left.
    pub(super) fn take_target(&mut self, key: ConnectionKey) -> Option<Incarnation> {
        self.targets.remove(&key)
    }

    /// Frees some entries of connections that are not in `table`, in constant amortized time.
    #[inline]
    pub(crate) fn remove_stale<State>(&mut self, table: &ConnectionTable<State>) {
        let max_count = 2 * table.len() + MIN_STALE_COUNT;
        if self.owners.len() > max_count {
            (self.owners).retain_next_shard(|&key, _| table.find_by_key(key).is_some());
        }
        if self.targets.len() > max_count {
            (self.targets).retain(|&key, _| table.find_by_key(key).is_some());
        }
    }

    /// Sets the dead processes to report on.
    pub(crate) fn set_query_subjects(&mut self, subjects: &[(ServerId, Incarnation)]) {
        let subjects = subjects.iter().map(|&(server_id, subject)| QuerySubject {
            process: subject,
            owner: encode_owner(server_id, subject),
        });
        self.subjects = subjects.collect();
    }

    /// The report of each query subject. It is delayed while a connection that the dead process has just
    /// offered is prepared, because that one is about to be activated or discarded.
    pub(crate) fn build_reports<State>(
        &self,
        table: &ConnectionTable<State>,
        departures: &Departures,
    ) -> Vec<(Incarnation, SurvivorReport)> {
        let reports = self.subjects.iter().filter_map(|subject| {
            let committed = departures.iter_keys(subject.process);
            let survivors = SurvivorSet {
                held_keys: self.list_survivors(subject, table)?.into_iter().collect(),
                committed_keys: committed.take(self.max_committed_count).collect(),
            };
            let counts = [subject.owner, ANY_OWNER].map(|it| self.arrival_counts.get(&it));
            let version = counts.into_iter().flatten().sum();
            Some((subject.process, SurvivorReport { version, survivors }))
        });
        reports.collect()
    }

    fn list_survivors<State>(
        &self,
        subject: &QuerySubject,
        table: &ConnectionTable<State>,
    ) -> Option<Vec<ConnectionKey>> {
        let is_same_node = |&owner: &u64| (owner ^ subject.owner) >> INCARNATION_BITS == 0;
        let mut survivors = Vec::new();
        for (&key, owners) in self.owners.iter() {
            let is_descendant = includes_owner(owners, subject.owner);
            if !is_descendant && !owners.iter().any(is_same_node) {
                continue;
            }
            let Some(entry) = table.find_by_key(key).and_then(|slot| table.get(slot)) else {
                continue;
            };
            // An ID of an earlier process of the dead node can be mistaken for one of the dead
            // process. Its packets must be looked up for as long as the client may use it.
            let may_use_old_id = match &entry.phase {
                Phase::Running(connection, _) => connection.is_rotating_connection_ids(),
                Phase::Suspended(suspended) => {
                    if matches!(suspended.owner, Owner::Source)
                        && owners.last() == Some(&subject.owner)
                    {
                        return None;
                    }
                    true
                }
            };
            if is_descendant || may_use_old_id {
                survivors.push(key);
            }
        }
        Some(survivors)
    }
}

fn encode_owner(server_id: ServerId, incarnation: Incarnation) -> u64 {
    u64::from(server_id.0) << INCARNATION_BITS | incarnation.0 & ((1 << INCARNATION_BITS) - 1)
}

fn includes_owner(owners: &[u64], owner: u64) -> bool {
    owners.contains(&owner) || owners.contains(&ANY_OWNER)
}
