//! Drives one Raft node: its ticks, its messages, its writes and its committed entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use prost::Message as _;
use protobuf::Message as _;
use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::{Instant, Random};
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};
use raft::{RawNode, SnapshotStatus, StateRole};
use rand::RngExt;

use crate::log_store::{LogStore, encode_raft_type};
use crate::message::{Body, Outbox, RaftMessage};
use crate::state::{Record, RecordList, State};
use crate::storage::Writes;
use crate::{Member, ProcessRecord, RegistryId};

/// The ticks without a leader's heartbeat after which a voter starts an election.
const ELECTION_TICKS: Range<usize> = 5..10;
/// An append message of this length, and an entry of this many records, fit in one datagram.
const MAX_APPEND_LENGTH: u64 = 1_000;
const RECORDS_PER_ENTRY: usize = 16;
const MAX_IN_FLIGHT_APPENDS: usize = 32;

/// The output of one `Ready`, which waits until `write_number` is on disk.
struct PendingOutput {
    write_number: u64,
    ready_number: u64,
    messages: Vec<Message>,
}

pub(crate) struct Replica {
    pub registry_id: RegistryId,
    /// Whether [`Self::update_endpoints`] is due.
    pub has_new_configuration: bool,
    node: RawNode<LogStore>,
    /// The latest known process of each other replica.
    endpoints: BTreeMap<u64, Endpoint>,
    pending_outputs: VecDeque<PendingOutput>,
    election_ticks: usize,
    /// While it leads: the latest time at which it had every committed entry, and a majority's support.
    quorum_time: Option<Instant>,
}

impl Replica {
    pub(crate) fn new(registry_id: RegistryId, replica_id: u64, store: LogStore) -> Option<Self> {
        let config = raft::Config {
            id: replica_id,
            election_tick: ELECTION_TICKS.start,
            min_election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            heartbeat_tick: ELECTION_TICKS.start - 1,
            applied: store.applied_index,
            max_size_per_msg: MAX_APPEND_LENGTH,
            max_inflight_msgs: MAX_IN_FLIGHT_APPENDS,
            check_quorum: true,
            pre_vote: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Some(Self {
            registry_id,
            has_new_configuration: true,
            node: RawNode::new(&config, store, &logger).ok()?,
            endpoints: BTreeMap::new(),
            pending_outputs: VecDeque::new(),
            election_ticks: ELECTION_TICKS.start,
            quorum_time: None,
        })
    }

    pub(crate) fn id(&self) -> u64 {
        self.node.raft.id
    }

    pub(crate) fn store(&self) -> &LogStore {
        self.node.store()
    }

    pub(crate) fn state(&self) -> &State {
        &self.store().state
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.store().configuration.voters.contains(&self.id())
    }

    /// Whether every majority includes this replica, and it has agreed to no eviction of `process`. The
    /// entries that it has not applied may be committed.
    pub(crate) fn can_veto_eviction(&self, process: Incarnation) -> bool {
        let is_eviction = |it: &ProcessRecord| it.is_dead && it.endpoint.incarnation == process;
        let ends_veto = |entry: &Entry| {
            if entry.get_entry_type() == EntryType::EntryConfChange {
                let change = ConfChange::parse_from_bytes(&entry.data).unwrap_or_default();
                return change.change_type == ConfChangeType::AddNode
                    || change.node_id == self.id();
            }
            let records = RecordList::decode(&*entry.data).unwrap_or_default().records;
            (records.iter().filter_map(ProcessRecord::from_record)).any(|it| is_eviction(&it))
        };
        self.is_voter()
            && self.store().configuration.voters.len() <= 2
            && !self
                .state()
                .processes()
                .get(&process)
                .is_some_and(is_eviction)
            && !self.store().iter_unapplied_entries().any(ends_veto)
    }

    /// The term in which this replica leads, if it does.
    pub(crate) fn get_leader_term(&self) -> Option<u64> {
        (self.node.raft.state == StateRole::Leader).then_some(self.node.raft.term)
    }

    pub(crate) fn get_quorum_time(&self) -> Option<Instant> {
        self.get_leader_term().and(self.quorum_time)
    }

    /// The other replica that this one follows.
    pub(crate) fn get_leader(&self) -> Option<Endpoint> {
        self.endpoints.get(&self.node.raft.leader_id).copied()
    }

    /// Whether it leads, and has applied its whole log. A proposal can then depend on the state.
    pub(crate) fn can_propose(&self) -> bool {
        self.get_quorum_time().is_some()
            && self.node.raft.lead_transferee.is_none()
            && self.node.raft.raft_log.last_index() == self.store().applied_index
    }

    /// The last index that the leader knows replica `id` to have on disk.
    pub(crate) fn get_matched_index(&self, id: u64) -> u64 {
        (self.node.raft.prs().get(id)).map_or(0, |progress| progress.matched)
    }

    pub(crate) fn update_endpoints(&mut self, members: &[Member]) {
        let (configuration, local_id) = (&self.node.store().configuration, self.node.raft.id);
        let is_replica =
            |id: &u64| configuration.voters.contains(id) || configuration.learners.contains(id);
        // A new replica knows no configuration before its first snapshot.
        (self.endpoints).retain(|id, _| is_replica(id) || *id == self.node.raft.leader_id);
        for member in members {
            let id = (member.get_replica_id()).filter(|id| *id != local_id && is_replica(id));
            self.endpoints.extend(id.map(|id| (id, member.endpoint)));
        }
    }

    pub(crate) fn add_endpoint(&mut self, id: u64, endpoint: Endpoint) {
        self.endpoints.insert(id, endpoint);
    }

    pub(crate) fn advance_tick(&mut self, now: Instant, random: &mut Random) {
        if self.get_leader_term().is_none() {
            // `raft` requires a candidate's log to be on disk.
            if !self.pending_outputs.is_empty() {
                return;
            }
            if self.store().configuration.voters == [self.id()] {
                return drop(self.node.campaign());
            }
        }
        // `raft` draws its timeout from a global generator, which a simulation could not replay.
        if self.node.raft.election_elapsed == 0 {
            self.election_ticks = random.random_range(ELECTION_TICKS);
        }
        (self.node.raft).set_randomized_election_timeout(self.election_ticks);
        self.node.tick();
        self.confirm_leadership(now);
    }

    /// Sends the leader's heartbeats, whose answers advance [`Self::get_quorum_time`].
    pub(crate) fn confirm_leadership(&mut self, now: Instant) {
        if self.get_leader_term().is_some() {
            self.node.read_index(now.as_micros().to_be_bytes().into());
        }
    }

    /// Returns false if the leader knows this replica to have acknowledged entries that it lacks.
    pub(crate) fn handle_message(&mut self, sender: Endpoint, message: Message) -> bool {
        if message.get_msg_type() == MessageType::MsgHeartbeat
            && message.commit > self.node.raft.raft_log.last_index()
        {
            return false;
        }
        self.endpoints.insert(message.from, sender);
        // `raft` rejects the answers of removed replicas.
        let _ = self.node.step(message);
        true
    }

    /// A proposal that `raft` drops is repeated when the leader next compares the state with its view.
    pub(crate) fn propose_records(&mut self, records: &[Record]) {
        for chunk in records.chunks(RECORDS_PER_ENTRY) {
            let records = chunk.to_vec();
            let _ = (self.node).propose(Vec::new(), RecordList { records }.encode_to_vec());
        }
    }

    /// Changes the part of replica `id`, and applies `records` in the same entry.
    pub(crate) fn propose_change(&mut self, kind: ConfChangeType, id: u64, records: Vec<Record>) {
        let change = ConfChange {
            change_type: kind,
            node_id: id,
            context: RecordList { records }.encode_to_vec().into(),
            ..ConfChange::default()
        };
        let _ = self.node.propose_conf_change(Vec::new(), change);
    }

    pub(crate) fn transfer_leadership(&mut self, id: u64) {
        // A voter that has not applied a change of the configuration would ignore the request.
        let committed_index = (self.node.raft.prs().get(id)).map_or(0, |it| it.committed_index);
        if committed_index >= self.store().applied_index {
            self.node.transfer_leader(id);
        }
    }

    /// Applies the committed entries, and sends the messages whose writes are on disk. Returns whether
    /// the state or the leader's knowledge of its replicas may have changed.
    pub(crate) fn poll_output(&mut self, writes: &mut Writes, outbox: &mut Outbox) -> bool {
        let mut has_changed = false;
        loop {
            while let Some(output) =
                (self.pending_outputs).pop_front_if(|it| writes.is_stored(it.write_number))
            {
                self.node.on_persist_ready(output.ready_number);
                self.send_messages(output.messages, outbox);
            }
            // A restored snapshot counts as applied only once it is on disk.
            let index = (self.store().applied_index).min(self.node.raft.raft_log.persisted);
            if index > self.node.raft.raft_log.applied {
                self.node.advance_apply_to(index);
            }
            if !self.node.has_ready() {
                return has_changed;
            }
            let mut ready = self.node.ready();
            self.send_messages(ready.take_messages(), outbox);
            let store = self.node.mut_store();
            if !ready.snapshot().is_empty() {
                store.restore_snapshot(ready.snapshot());
                self.has_new_configuration = true;
            }
            store.append_entries(ready.entries());
            if let Some(hard_state) = ready.hs() {
                store.hard_state = hard_state.clone();
            }
            if ready.ss().is_some() {
                (self.quorum_time, has_changed) = (None, true);
            }
            if ready.must_sync() {
                writes.require_write();
            }
            let (entries, reads) = (ready.take_committed_entries(), ready.take_read_states());
            self.pending_outputs.push_back(PendingOutput {
                write_number: writes.get_required_number(),
                ready_number: ready.number(),
                messages: ready.take_persisted_messages(),
            });
            self.node.advance_append_async(ready);
            for entry in &entries {
                self.apply_entry(entry, outbox);
                writes.request_write();
                has_changed = true;
            }
            let applied_index = self.store().applied_index;
            for read in reads.into_iter().filter(|it| it.index <= applied_index) {
                let micros = read.request_ctx.try_into().map(u64::from_be_bytes);
                has_changed |= self.quorum_time.is_none();
                self.quorum_time = self.quorum_time.max(micros.ok().map(Instant::from_micros));
            }
        }
    }

    fn apply_entry(&mut self, entry: &Entry, outbox: &mut Outbox) {
        if entry.get_entry_type() != EntryType::EntryConfChange {
            return self.node.mut_store().apply_entry(entry.index, &entry.data);
        }
        let change = ConfChange::parse_from_bytes(&entry.data).unwrap_or_default();
        if let Ok(configuration) = self.node.apply_conf_change(&change) {
            self.node.mut_store().configuration = configuration;
            self.has_new_configuration = true;
        }
        (self.node.mut_store()).apply_entry(entry.index, &change.context);
        if change.change_type == ConfChangeType::RemoveNode && self.get_leader_term().is_some() {
            let endpoint = self.endpoints.get(&change.node_id);
            outbox.extend(endpoint.map(|&it| (it, Body::ChangeNotice(()))));
        }
        // A new leader can commit its own removal, which its predecessor has proposed.
        if let Some(term) = self.get_leader_term().filter(|_| !self.is_voter()) {
            self.node.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    fn send_messages(&mut self, messages: Vec<Message>, outbox: &mut Outbox) {
        for message in messages {
            // If the snapshot is lost, the replica's answer to the next heartbeat repeats it.
            if message.get_msg_type() == MessageType::MsgSnapshot {
                (self.node).report_snapshot(message.to, SnapshotStatus::Finish);
            }
            if let Some(&endpoint) = self.endpoints.get(&message.to) {
                let (registry_id, bytes) = (self.registry_id.0, encode_raft_type(&message));
                outbox.push((endpoint, Body::Raft(RaftMessage { registry_id, bytes })));
            }
        }
    }
}
