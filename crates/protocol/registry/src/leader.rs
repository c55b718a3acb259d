//! The leader registers the processes that it hears, grants leases, and evicts the nodes whose leases have ended.
//!
//! It counts time in ticks, so its own pause evicts nobody. A new leader takes every lease to begin with
//! its term, because no earlier leader can have granted a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message as _;
use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use crate::admission::Evaluation;
use crate::lease::{compute_outage_delay, compute_silence_limit};
use crate::message::{SyncRequest, SyncResponse};
use crate::replica::Replica;
use crate::state::{HoldValue, Record, State, Table};
use crate::voters::VoterSelector;
use crate::{Change, Member, ProcessRecord, SiteView, TICK};

/// With its last record and its headers, a page of this length fits in the smallest datagram.
const PAGE_LENGTH: usize = 950;
/// The most changes of one proposal. The requesters fetch their outcomes before those are deleted.
const MAX_CHANGE_COUNT: usize = 32;

/// What a process's latest request has said. Times are in ticks since the start of the term, which can be negative.
#[derive(Clone, Copy, Default)]
struct LeaseRecord {
    /// No lease of the process starts later.
    request_tick: i64,
    /// The start of the latest lease that the process had received.
    known_start_tick: Option<i64>,
    confirmation_tick: Option<i64>,
    node_count: Option<usize>,
    is_outside_directory: bool,
    /// The latest tick of the term at which the process was registered as active.
    active_tick: Option<i64>,
}

pub(crate) struct Leader {
    pub term: u64,
    tick: i64,
    leases: BTreeMap<Incarnation, LeaseRecord>,
    /// The processes that their successors have proven dead.
    proven_deaths: BTreeSet<Incarnation>,
    /// The processes whose eviction is proposed. They get no lease.
    evictions: BTreeSet<Incarnation>,
    /// The holds that nodes have asked for since the latest proposal.
    holds: BTreeMap<u64, HoldValue>,
    /// The changes that members have asked for since then.
    changes: Vec<Change>,
    /// Whether a requester has been in a directory of groups.
    has_directory: bool,
    voter_selector: VoterSelector,
}

impl Leader {
    pub(crate) fn new(term: u64) -> Self {
        Self {
            term,
            tick: 0,
            leases: BTreeMap::new(),
            proven_deaths: BTreeSet::new(),
            evictions: BTreeSet::new(),
            holds: BTreeMap::new(),
            changes: Vec::new(),
            has_directory: false,
            voter_selector: VoterSelector::default(),
        }
    }

    pub(crate) fn advance_tick(&mut self) {
        self.tick += 1;
    }

    pub(crate) fn answer_request(
        &mut self,
        now: Instant,
        replica: &Replica,
        requester: &Endpoint,
        request: &SyncRequest,
    ) -> Option<SyncResponse> {
        let (quorum_time, state) = (replica.get_quorum_time()?, replica.state());
        let is_dead = (state.processes().get(&requester.incarnation)).is_some_and(|it| it.is_dead);
        if self.evictions.contains(&requester.incarnation) && !is_dead {
            return None;
        }
        let to_tick = |age_ms| self.tick - count_ticks(Duration::from_millis(age_ms));
        if state.processes().contains_key(&requester.incarnation) {
            let lease = self.leases.entry(requester.incarnation).or_default();
            *lease = LeaseRecord {
                active_tick: lease.active_tick,
                request_tick: self.tick,
                known_start_tick: Some(to_tick(request.lease_age_ms)),
                confirmation_tick: request.confirmation_age_ms.map(to_tick),
                node_count: Some(request.node_count as usize).filter(|&count| count > 0),
                is_outside_directory: !request.is_in_directory,
            };
        }
        (self.proven_deaths).extend(request.predecessors.iter().copied().map(Incarnation));

        self.has_directory |= request.is_in_directory;

        if let Some(hold) = request.hold.as_ref().filter(|_| !is_dead) {
            self.holds.insert(request.hold_key, hold.clone());
        }

        for change in &request.changes {
            if self.changes.len() < MAX_CHANGE_COUNT && !self.changes.contains(change) {
                self.changes.push(change.clone());
            }
        }

        let is_same_registry = request.registry_id == replica.registry_id.0;
        let start_version = if is_same_registry { request.version } else { 0 };
        let mut changes = state.iter_changes(start_version).peekable();
        let (mut records, mut length) = (Vec::new(), 0);
        while let Some(record) = changes.next_if(|_| length < PAGE_LENGTH) {
            length += record.encoded_len();
            records.push(record.clone());
        }
        Some(SyncResponse {
            registry_id: replica.registry_id.0,
            start_version,
            send_time: request.send_time,
            records,
            record_count: (changes.peek().is_none()).then(|| state.count_current_records()),
            quorum_age_ms: (now - quorum_time).as_micros().div_ceil(1_000) as u64,
            requester: None,
            leader: None,
        })
    }

    /// Proposes the differences between the state and `view`. [`Replica::can_propose`] must be true.
    pub(crate) fn propose_changes(
        &mut self,
        replica: &mut Replica,
        members: &[Member],
        view: &impl SiteView,
    ) {
        let state = replica.state();
        let mut changes = list_changes(state, view.list_processes());
        let proven = std::mem::take(&mut self.proven_deaths).into_iter();
        let proven = proven.filter_map(|it| state.processes().get(&it).filter(|it| !it.is_dead));
        self.evictions.clear();
        self.leases
            .retain(|incarnation, _| state.processes().contains_key(incarnation));
        for (&incarnation, _) in state.processes().iter().filter(|it| it.1.is_active()) {
            self.leases.entry(incarnation).or_default().active_tick = Some(self.tick);
        }
        for process in self.select_evictions(state, members) {
            if process.is_active() {
                tracing::warn!(node = %process.server_id, site_address = %process.endpoint.site_address, timeout = ?process.eviction_timeout.unwrap_or_default(), "evicting a node that has been silent for site.eviction_timeout");
            }
            self.evictions.insert(process.endpoint.incarnation);
        }
        for &process in proven.chain(self.evictions.iter().map(|it| &state.processes()[it])) {
            let change = changes.entry(process.endpoint.incarnation);
            change.or_insert(process).is_dead = true;
        }
        // A process can have got a lease before its registration.
        for (incarnation, _) in changes.iter().filter(|(_, process)| !process.is_dead) {
            self.leases.entry(*incarnation).or_default().request_tick = self.tick;
        }
        let directory_record = (self.has_directory && !state.has_directory())
            .then(|| Record::new(Table::Directory, 0, &(), false));
        let records: Vec<_> = (std::mem::take(&mut self.holds).into_iter())
            .filter(|(key, hold)| state.get_hold(*key) != *hold)
            .map(|(key, hold)| hold.to_record(key))
            .chain(changes.into_values().map(|it| it.to_record()))
            .chain(directory_record)
            .collect();
        let entries = self.evaluate_changes(state, &records);
        replica.update_endpoints(members);
        (self.voter_selector).adjust_voters(self.tick as u64, replica, members);
        replica.propose_records(&records);
        entries.iter().for_each(|it| replica.propose_records(it));
    }

    /// The log entries of the requested changes, which follow `earlier_records`. Each change has its own,
    /// so that a new leader has all of its records or none.
    fn evaluate_changes(&mut self, state: &State, earlier_records: &[Record]) -> Vec<Vec<Record>> {
        let mut entries = Vec::new();
        if !self.changes.is_empty() {
            let mut state = state.clone();
            state.apply_entry(earlier_records.to_vec());
            for change in self.changes.drain(..) {
                if let Evaluation::Pending(records) = state.evaluate_change(&change) {
                    state.apply_entry(records.clone());
                    entries.push(records);
                }
            }
        }
        entries
    }

    fn select_evictions(&self, state: &State, members: &[Member]) -> Vec<ProcessRecord> {
        let live: BTreeSet<_> = members.iter().map(|it| it.endpoint.incarnation).collect();
        let get_lease = |process: &ProcessRecord| {
            let lease = self.leases.get(&process.endpoint.incarnation);
            lease.copied().unwrap_or_default()
        };
        let is_within = |tick: i64, duration| self.tick - tick <= count_ticks(duration) + 1;
        let is_evictable = |process: &&ProcessRecord| {
            let (Some(timeout), lease) = (process.eviction_timeout, get_lease(process)) else {
                return false;
            };
            // A drained node withdraws its timeout only with a later heartbeat.
            if process.is_dead
                || process.is_drained && (!process.uses_groups || lease.is_outside_directory)
                || is_within(lease.request_tick, timeout)
                || live.contains(&process.endpoint.incarnation)
            {
                return false;
            }
            // A node that has since died or drained may have confirmed an outage to `process` before.
            let nodes = (state.processes().values())
                .filter(|node| !node.server_id.is_interim())
                .filter_map(|node| Some((node, get_lease(node).active_tick?)))
                .filter(|&(_, active_tick)| is_within(active_tick, timeout));
            let is_silent = |&(node, active_tick): &(&ProcessRecord, i64)| {
                let lease = get_lease(node);
                let outage_ticks =
                    (node.eviction_timeout).map(|it| count_ticks(compute_outage_delay(it)));
                node.is_active() && !live.contains(&node.endpoint.incarnation)
                    || outage_ticks.is_some_and(|ticks| {
                        (lease.known_start_tick).is_none_or(|start| active_tick - start >= ticks)
                    })
                    || (lease.confirmation_tick).is_some_and(|tick| is_within(tick, timeout))
            };
            let silent_count = nodes.clone().filter(is_silent).count();
            let node_count = lease
                .node_count
                .unwrap_or(state.count_active_nodes())
                .min(nodes.count());
            silent_count <= compute_silence_limit(node_count)
                || Mutation::EvictDuringOutage.is_active()
        };
        let processes = state.processes().values();
        processes.filter(is_evictable).copied().collect()
    }
}

/// The records that `state` must get in order to include `observed`.
pub(crate) fn list_changes(
    state: &State,
    observed: Vec<ProcessRecord>,
) -> BTreeMap<Incarnation, ProcessRecord> {
    let merge = |process: ProcessRecord| {
        let Some(&known) = state.processes().get(&process.endpoint.incarnation) else {
            return process.is_active().then_some(process);
        };
        let mut merged = known;
        if process.supersedes(&known) {
            merged.is_dead = process.is_dead;
            if process.state_version > known.state_version {
                (merged.state_version, merged.is_drained) =
                    (process.state_version, process.is_drained);
            }
        }
        // Only the process's own advertisement, which gives the worker count too, has these.
        if process.endpoint.worker_count > 0 && !known.is_dead {
            (merged.endpoint, merged.uses_groups) = (process.endpoint, process.uses_groups);
            merged.eviction_timeout = process.eviction_timeout;
        }
        (merged != known).then_some(merged)
    };
    (observed.into_iter().filter_map(merge))
        .map(|process| (process.endpoint.incarnation, process))
        .collect()
}

pub(crate) fn count_ticks(duration: Duration) -> i64 {
    (duration.as_micros() / TICK.as_micros()).min(i32::MAX as u128) as i64
}
