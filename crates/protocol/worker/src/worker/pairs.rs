//! Connects the [`Replicator`], which decides about standbys and takeovers, to the worker's log and replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::machine::{HandoffId, Nonce, Preparation};
use quic_handoff_health::HealthMonitor;
use quic_handoff_locator::{OwnerCache, Redirect};
use quic_handoff_peer::{Peer, PeerChannel, PeerOutput, Priority, Route};
use quic_handoff_replication::machine::WorkerProcess;
use quic_handoff_replication::{
    BatchId, ControlOutput, HandoffEvent, HandoffGate, Host, Replicator, SUCCESSOR_TIMEOUT,
};
use quic_handoff_routing::{DecodedId, Destination, Incarnation, MemberTable, SessionTerm};
use quic_handoff_snapshot::ReplicaStore;
use quic_handoff_transport::prefetch_value;
use quic_handoff_types::{ConnectionKey, Instant, ReplyMode, WorkerId, timing};
use quic_handoff_worker_messages::ReplicationStatus;

use super::Worker;
use crate::output::Output;
use crate::packet::{HeldPacket, Packet};
use crate::replication::PromotionBacklog;
use crate::transfer::{Takeover, WorkerHost};

/// The most memory for the replicas of one owner worker.
const MAX_STORE_BYTES: usize = 1 << 30;
/// The connections that are promoted and then answered together, in about half a millisecond.
const PROMOTION_BATCH_SIZE: usize = 16;
/// The most batches between two reads of the sockets. Other owners wait for this worker's acknowledgments.
const MAX_PROMOTION_BATCH_COUNT: usize = 8;
/// By this much the backlog's packets must be older than those of the running connections to go first. It is
/// about the time of a detection, which the worker's own clients should not pay for.
const BACKLOG_AGE_MARGIN: Duration = timing::MAX_STALL.checked_div(4).unwrap();
/// A worker that is behind with its clients' packets promotes and enrolls other connections this many
/// times more slowly.
const BACKGROUND_DIVISOR: usize = 4;
/// Further packets of a promoted connection wait for its turns, so that they delay no other promotion.
const MAX_UNQUEUED_PACKET_COUNT: usize = 256;
/// What one entry enrolls for each of the worker's connections, and at least. A connection has about a
/// kilobyte, so a copy takes 500 entries, or a quarter of a second.
const ENROLLMENT_BYTES_PER_CONNECTION: usize = 2;
const MIN_ENROLLMENT_BYTES: usize = 4 << 10;

/// One owner's connections on their standby.
pub(super) enum Replicas {
    Stored(ReplicaStore),
    Promoting(Takeover),
}

impl Replicas {
    fn store(&self) -> &ReplicaStore {
        match self {
            Self::Stored(store) => store,
            Self::Promoting(takeover) => takeover.store(),
        }
    }

    fn start_promotion(&mut self) -> &mut Takeover {
        if let Self::Stored(store) = self {
            *self = Self::Promoting(Takeover::new(std::mem::replace(
                store,
                ReplicaStore::new(0),
            )));
        }
        match self {
            Self::Promoting(takeover) => takeover,
            Self::Stored(_) => unreachable!("the store has just been converted"),
        }
    }
}

pub(super) struct Pairs {
    pub(super) replicator: Replicator<Replicas>,
    backlog: PromotionBacklog,
    /// The number of stores that waited for a fence or for the outcome of a handoff at the latest poll.
    blocked_store_count: usize,
    handoff_events: Vec<HandoffEvent>,
    /// When the batches of each dead process expire, and the earliest such time that has not passed.
    target_deadlines: BTreeMap<Incarnation, Instant>,
    next_target_deadline: Instant,
    takeover_count: u64,
}

impl Pairs {
    pub(super) fn new(local: WorkerProcess) -> Self {
        Self {
            replicator: Replicator::new(local),
            backlog: PromotionBacklog::default(),
            blocked_store_count: 0,
            handoff_events: Vec::new(),
            target_deadlines: BTreeMap::new(),
            next_target_deadline: Instant::NEVER,
            takeover_count: 0,
        }
    }
}

struct PairHost<'a, A: Application, O> {
    worker: WorkerHost<'a, A, O>,
    owners: &'a mut OwnerCache,
    health: &'a mut HealthMonitor,
    backlog: &'a mut PromotionBacklog,
    handoff_events: &'a mut Vec<HandoffEvent>,
    takeover_count: &'a mut u64,
}

impl<A: Application, O: Output> PairHost<'_, A, O> {
    fn record_promotions(&mut self, promoted: Vec<(ConnectionKey, u64)>) {
        for (key, epoch) in promoted {
            self.owners.remove_redirect(key);
            self.owners.index_connection(self.worker.now, key);
            if self.worker.groups.is_group(key) {
                continue;
            }
            *self.takeover_count += 1;
            // If this node's own replies reach no client, the connection moves on like any arrival.
            if self.worker.core.egress.reply_mode == ReplyMode::Direct {
                self.health.record_activation(self.worker.now, key, epoch);
            }
            self.deliver_backlog(key);
        }
    }

    fn deliver_backlog(&mut self, key: ConnectionKey) {
        let (now, core) = (self.worker.now, &mut *self.worker.core);
        let Some(slot) = core.table.find_by_key(key) else {
            return;
        };
        let mut packets = self.backlog.take_packets(key).into_iter();
        for mut held in packets.by_ref().take(MAX_UNQUEUED_PACKET_COUNT) {
            core.deliver_packet(now, slot, held.as_packet(now));
        }
        core.deliver_held_packets(now, slot, packets.collect());
    }

    /// The part of `amount`, of work that no client waits for, that the worker has time for.
    fn limit_background_work(&self, amount: usize) -> usize {
        match self.worker.core.fair_queue.is_active() {
            _ if self.backlog.has_queued_keys() => 0,
            true => amount / BACKGROUND_DIVISOR,
            false => amount,
        }
    }
}

impl<A: Application, O: Output> PeerOutput for PairHost<'_, A, O> {
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]) {
        (self.worker.core.egress).send_log_message(destination, route, message);
    }

    fn take_tokens(&mut self, priority: Priority, cost: u32) -> bool {
        self.worker.take_tokens(priority, cost)
    }
}

impl<A: Application, O: Output> ControlOutput for PairHost<'_, A, O> {
    fn send_control(&mut self, destination: &Destination, message: &[u8]) {
        (self.worker.core.egress).send_takeover_message(destination, message);
    }
}

impl<A: Application, O: Output> Host for PairHost<'_, A, O> {
    type Store = Replicas;

    fn members(&self) -> &MemberTable {
        self.worker.core.egress.members()
    }

    fn get_session_term(&self) -> SessionTerm {
        self.worker.core.egress.get_session_term()
    }

    fn flush_messages(&mut self) {
        quic_handoff_handoff::HandoffHost::flush_messages(&mut self.worker);
    }

    fn handoff_gate(&mut self) -> &mut HandoffGate {
        &mut self.worker.transfers.handoff_gate
    }

    fn report_handoff_event(&mut self, event: HandoffEvent) {
        self.handoff_events.push(event);
    }

    fn start_enrollment(&mut self) {
        self.worker.core.transport.issuer.0.detach_store();
        self.worker.open_log();
    }

    fn set_standby_late(&mut self, is_late: bool) {
        self.worker.core.log.is_standby_late = is_late;
    }

    fn set_enrollment_paused(&mut self, is_paused: bool) {
        self.worker.core.log.enrollment.is_paused = is_paused;
    }

    fn is_enrollment_complete(&self) -> bool {
        self.worker.core.log.enrollment.is_complete()
    }

    fn has_entry(&self, enrollment_budget: usize) -> bool {
        let core = &self.worker.core;
        // An entry shows the members' requests as made, so it waits until their groups have handled them.
        if !core.requests.is_empty() && self.worker.groups.are_groups_stopped(self.worker.now) {
            return false;
        }
        let log = &core.log;
        log.has_changes()
            || self.worker.transfers.handoff_gate.has_notes()
            || enrollment_budget > 0 && log.enrollment.next_timeout() <= self.worker.now
    }

    fn write_entry(&mut self, enrollment_budget: usize, buffer: &mut Vec<u8>) -> u64 {
        // A faster copy would take the CPU time from the clients, just after a failure has stalled them.
        let length = ENROLLMENT_BYTES_PER_CONNECTION * self.worker.core.table.len();
        let budget = self.limit_background_work(length.max(MIN_ENROLLMENT_BYTES));
        (self.worker).write_entry(budget.min(enrollment_budget), buffer)
    }

    fn protects_all_units(&self) -> bool {
        let log = &self.worker.core.log;
        log.is_open() && log.enrollment.protects_all_units()
    }

    fn has_egress_deadline(&self) -> bool {
        self.worker.output.has_egress_deadline()
    }

    fn set_lease_end(&mut self, end: Instant) {
        (self.worker.core.log.lease).set_end(self.worker.now, end, self.worker.output);
    }

    fn commit_entries(&mut self, number: u64) {
        self.worker.commit_entries(number);
    }

    fn close_log(&mut self) {
        self.worker.close_log();
    }

    fn abandon_log(&mut self, successor: Option<WorkerId>, first_missed_entry: Option<u64>) {
        let (now, worker) = (self.worker.now, &mut self.worker);
        // The replies that are queued belong to the term that the routers fence.
        worker.core.egress.start_term(now, worker.output);
        worker.core.transport.issuer.0.start_generation();
        let next_entry = worker.core.log.get_next_entry();
        let keys = worker.abandon_log(successor.map(|_| first_missed_entry.unwrap_or(next_entry)));
        worker.core.log.lease.discard_packets(&keys, worker.output);
        for (key, owner) in keys.into_iter().zip(successor.into_iter().cycle()) {
            let redirect = Redirect {
                owner,
                epoch: 0,
                route: Route::Direct,
            };
            self.owners.insert_redirect(now, key, redirect);
        }
    }

    fn can_promote_replicas(&self) -> bool {
        !self.worker.core.requests.is_enabled || self.worker.groups.can_hold_groups()
    }

    fn create_store(&mut self) -> Replicas {
        self.worker.groups.enable_replicas();
        Replicas::Stored(ReplicaStore::new(MAX_STORE_BYTES))
    }

    fn apply_entry(&mut self, replicas: &mut Replicas, entry: &[u8]) -> Result<(), String> {
        let Replicas::Stored(store) = replicas else {
            return Err("the replicas are already being promoted".into());
        };
        store.prefetch_entry(entry, prefetch_value);
        (store.apply_entry(self.worker.now, entry)).map_err(|error| error.to_string())
    }

    fn set_silence_start(&mut self, replicas: &mut Replicas, time: Instant) {
        if let Replicas::Stored(store) = replicas {
            store.silence_start = time;
        }
    }

    fn split_store(&mut self, replicas: &mut Replicas, keys: &[ConnectionKey]) -> Replicas {
        match replicas {
            Replicas::Stored(store) => Replicas::Stored(store.split_off(keys)),
            Replicas::Promoting(_) => unreachable!("a store is split before its promotion"),
        }
    }

    fn promote_replicas(&mut self, replicas: &mut Replicas) -> bool {
        let takeover = replicas.start_promotion();
        let max_count = self.limit_background_work(PROMOTION_BATCH_SIZE);
        let promoted = self.worker.promote_replicas(takeover, max_count);
        self.record_promotions(promoted);
        takeover.is_complete()
    }
}

impl<A: Application> Worker<A> {
    /// The connections that the worker has taken over as a standby.
    pub fn count_takeovers(&self) -> u64 {
        self.pairs.takeover_count
    }

    /// Handles a sealed message of an owner or a standby.
    pub(super) fn handle_log_message(
        &mut self,
        now: Instant,
        message: (Peer, &[u8]),
        output: &mut impl Output,
    ) {
        let (replicator, channel, host) = &mut self.borrow_pairs(now, output);
        let result = replicator.handle_peer_message(now, message, channel, host);
        self.core.counters.rejected_site_datagrams += u64::from(result.is_none());
        self.handle_handoff_events(now, output);
    }

    /// Handles a message to or from a witness, or the acknowledgment of a fence.
    pub(super) fn handle_takeover_message(
        &mut self,
        now: Instant,
        message: &[u8],
        output: &mut impl Output,
    ) {
        let (replicator, channel, host) = &mut self.borrow_pairs(now, output);
        let result = replicator.handle_control_message(now, message, channel, host);
        self.core.counters.rejected_site_datagrams += u64::from(result.is_none());
        self.handle_handoff_events(now, output);
    }

    #[inline]
    pub(super) fn acknowledge_logs(&mut self, now: Instant, output: &mut impl Output) {
        if self.pairs.replicator.is_active() {
            self.core.log.lease.poll(now, output);
            let (replicator, channel, host) = &mut self.borrow_pairs(now, output);
            replicator.send_acks(now, channel, host);
        }
    }

    #[inline]
    pub(super) fn poll_pairs(&mut self, now: Instant, output: &mut impl Output) {
        if self.groups.needs_replicas() {
            self.report_replicas(now);
        }
        if !self.pairs.replicator.is_active() {
            return;
        }
        let (replicator, channel, host) = &mut self.borrow_pairs(now, output);
        replicator.poll(now, channel, host);
        let blocked_count = replicator.list_takeovers(now).filter(|it| !it.1).count();
        self.handle_handoff_events(now, output);
        if now >= self.pairs.next_target_deadline {
            self.expire_dead_targets(now);
        }
        let previous_count = std::mem::replace(&mut self.pairs.blocked_store_count, blocked_count);
        if blocked_count != previous_count || blocked_count == 0 {
            self.pairs.backlog.unblock_keys();
        }
        if self.pairs.backlog.has_queued_keys() {
            self.serve_backlog(now, output);
        }
    }

    #[cold]
    fn report_replicas(&mut self, now: Instant) {
        let (replicator, mut ids) = (&mut self.pairs.replicator, Vec::new());
        for (replicas, _) in replicator.list_takeovers(now) {
            ids.extend(self.groups.list_replica_ids(replicas.store()));
        }
        for (_, replicas) in replicator.list_replicas() {
            ids.extend(self.groups.list_replica_ids(replicas.store()));
        }
        self.groups.report_replicas(now, ids);
    }

    /// Serves the backlog for as long as its packets are older than those of the running connections.
    #[cold]
    fn serve_backlog(&mut self, now: Instant, output: &mut impl Output) {
        self.core.fair_queue.forget_growth();
        let watermark = (self.core.fair_queue).compute_watermark(now, &self.core.table);
        for _ in 0..MAX_PROMOTION_BATCH_COUNT {
            self.promote_batch(now, output);
            if (self.pairs.backlog.find_oldest_arrival())
                .is_none_or(|time| time + BACKLOG_AGE_MARGIN >= watermark)
            {
                return;
            }
        }
    }

    /// Promotes a batch of the connections whose packets have waited longest, and answers those.
    fn promote_batch(&mut self, now: Instant, output: &mut impl Output) {
        let max_takeover_count = self.pairs.takeover_count + PROMOTION_BATCH_SIZE as u64;
        while self.pairs.takeover_count < max_takeover_count
            && let Some(key) = self.pairs.backlog.pop_key()
        {
            if !self.promote_early(now, key, output) {
                self.pairs.backlog.block_key(key);
                continue;
            }
            // They are left if the connection has gone elsewhere, or could not be restored.
            for mut held in self.pairs.backlog.take_packets(key) {
                let packet = held.as_packet(now);
                let id = self.core.decode_id(packet.bytes);
                (self.borrow_ingress()).handle_client_packet(now, packet, id, output);
            }
        }
        // The connections are still in the cache.
        (self.core).serve_scheduled(now, self.core.get_max_turn_count(), output);
    }

    #[inline]
    fn handle_handoff_events(&mut self, now: Instant, output: &mut impl Output) {
        let to_preparation = |BatchId(handoff_id, nonce)| Preparation {
            handoff_id: HandoffId(handoff_id),
            nonce: Nonce(nonce),
        };
        for event in std::mem::take(&mut self.pairs.handoff_events) {
            let (protocols, host) = &mut self.borrow_protocols(now, output);
            match event {
                HandoffEvent::Outcome(batch, is_activated) => {
                    host.transfers.is_target_replaced = true;
                    protocols.handle_outcome(now, (to_preparation(batch), is_activated), host);
                    host.transfers.is_target_replaced = false;
                }
                HandoffEvent::Query(query) => {
                    let outcome = protocols.settle_batch(now, to_preparation(query.batch), host);
                    if let Some(is_activated) = outcome {
                        query.send_answer(is_activated, &mut self.borrow_pairs(now, output).2);
                    }
                }
                HandoffEvent::SourceReplaced(source) => {
                    protocols.release_batches(now, source, host)
                }
                HandoffEvent::Replaced => protocols.disown_batches(now, host),
            }
        }
    }

    /// Stops waiting for the targets that the member table proves dead, once their standbys have had
    /// time to answer for them.
    pub(super) fn schedule_target_deaths(&mut self, now: Instant) {
        let delay = SUCCESSOR_TIMEOUT * u32::from(self.pairs.replicator.is_enabled());
        let dead = self.core.egress.members().deaths().list_dead().iter();
        let known = &self.pairs.target_deadlines;
        let deadlines = dead.map(|it| (*it, known.get(it).copied().unwrap_or(now + delay)));
        self.pairs.target_deadlines = deadlines.collect();
        self.expire_dead_targets(now);
    }

    fn expire_dead_targets(&mut self, now: Instant) {
        let deadlines = &self.pairs.target_deadlines;
        self.protocols.handoff.handle_target_deaths(|key| {
            let target = self.transfers.owner_history.get_target(key);
            target.is_some_and(|it| deadlines.get(&it).is_some_and(|deadline| *deadline <= now))
        });
        let pending = deadlines.values().filter(|deadline| **deadline > now);
        self.pairs.next_target_deadline = pending.min().copied().unwrap_or(Instant::NEVER);
    }

    /// Handles a client datagram, whose decoded connection ID is `id`.
    #[inline]
    pub(super) fn handle_client_packet(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        id: Option<DecodedId>,
        output: &mut impl Output,
    ) {
        if self.pairs.replicator.is_taking_over()
            && let Some(DecodedId { key, .. }) = id
            && (self.pairs.replicator.list_takeovers(now)).any(|it| it.0.store().contains(key))
        {
            let is_held = (self.pairs.backlog).hold_packet(key, HeldPacket::new(now, &packet));
            self.core.counters.dropped_packets += u64::from(!is_held);
            return;
        }
        (self.borrow_ingress()).handle_client_packet(now, packet, id, output);
    }

    /// Promotes the replica of `key` before its turn, if there is one. Returns false if it may not run yet.
    fn promote_early(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        output: &mut impl Output,
    ) -> bool {
        let (replicator, _, host) = &mut self.borrow_pairs(now, output);
        let mut takeovers = replicator.list_takeovers(now);
        match takeovers.find(|(replicas, _)| replicas.store().contains(key)) {
            Some((_, false)) => return false,
            Some((replicas, true)) => {
                let promoted = (host.worker).promote_replica(replicas.start_promotion(), key);
                host.record_promotions(promoted);
            }
            None => {}
        }
        true
    }

    pub(super) fn get_replication_status(&self) -> ReplicationStatus {
        let replicator = &self.pairs.replicator;
        let standby = replicator.get_standby();
        let protected_count = (self.core.log.count_protected())
            .saturating_sub(self.groups.count_groups())
            .min(self.count_connections());
        ReplicationStatus {
            standby,
            protected_count: standby.map_or(0, |_| protected_count),
            replica_count: (replicator.list_replicas().map(|it| it.1.store().len())).sum(),
            is_standby_needed: replicator.awaits_replacement(self.core.egress.members()),
            replaced_workers: replicator.list_replaced_workers().collect(),
            is_enabled: replicator.is_enabled(),
            takeover_count: self.pairs.takeover_count,
            statistics: replicator.statistics(),
        }
    }

    fn borrow_pairs<'a, O>(
        &'a mut self,
        now: Instant,
        output: &'a mut O,
    ) -> (
        &'a mut Replicator<Replicas>,
        &'a mut PeerChannel,
        PairHost<'a, A, O>,
    ) {
        let worker = WorkerHost {
            now,
            core: &mut self.core,
            groups: &mut self.groups,
            transfers: &mut self.transfers,
            admission: &self.admission,
            output,
        };
        let host = PairHost {
            worker,
            owners: self.protocols.locator.cache_mut(),
            health: &mut self.protocols.health,
            backlog: &mut self.pairs.backlog,
            handoff_events: &mut self.pairs.handoff_events,
            takeover_count: &mut self.pairs.takeover_count,
        };
        let channel = &mut self.protocols.channel;
        (&mut self.pairs.replicator, channel, host)
    }
}
