//! A worker's record of the connections that it has moved, and of those that have arrived.

mod reports;
mod returns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_peer::Peer;
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::arrivals::Arrivals;
use crate::context::{Context, Departure, SourceLoad, TargetSummary};
use crate::host::{HealthHost, list_client_keys};
use crate::ledger::{Ledger, Move};
use crate::message::{Message, answer_query};
use crate::phase::{Phase, Trial};
use crate::policy::POLICY;
use crate::stats::ArrivalStats;
use crate::target_record::TargetRecord;

/// The progress of one worker's confirmations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConfirmationStatus {
    /// Moved connections without a result, the following two included. During a limited drain it
    /// omits joins that are not overdue, because a serving node may always have some.
    pub unsettled_count: usize,
    /// Connections that wait for [`allow_returns`](HealthMonitor::allow_returns).
    pub overdue_count: usize,
    /// Connections that a target has been asked to return.
    pub recalled_count: usize,
    /// Connections that have moved here, and whose clients send but acknowledge nothing.
    pub unreached_arrival_count: usize,
    /// The clients that have answered since the latest
    /// [`recheck_clients`](HealthMonitor::recheck_clients) of all targets, and those that have not.
    pub recheck_counts: (u64, u64),
    /// The unconfirmed clients that were not yet silent at
    /// [`record_silent_clients`](HealthMonitor::record_silent_clients).
    pub newly_silent_count: u64,
    /// The results for each process, by the ID that [`set_process`](HealthMonitor::set_process) gave it.
    pub processes: BTreeMap<u64, ArrivalStats>,
}

/// What the current drain has learned about a connection that came back.
#[derive(Default)]
struct History {
    /// Set if its client did not answer the source either: whether another test may follow. One that
    /// never acknowledges anything must not keep the drain from ending.
    may_retest: Option<bool>,
    /// The targets that it had confirmed when its group came back. It is not tested on them again, or
    /// each move of a large group would find further members in an outage.
    confirmed_targets: Vec<ServerId>,
    /// The target of each of its failures.
    failed_targets: Vec<ServerId>,
    was_recalled_for_overload: bool,
}

/// One worker's confirmations in both directions.
#[derive(Default)]
pub struct HealthMonitor {
    arrivals: Arrivals,
    ledger: Ledger,
    load: SourceLoad,
    /// Whether a method has made work for [`Self::poll`] since its latest call.
    needs_poll: bool,
    is_drain_active: bool,
    /// Whether the next poll fills `initially_silent_keys`.
    must_record_silent_clients: bool,
    initially_silent_keys: FxHashSet<ConnectionKey>,
    recheck_counts: (u64, u64),
    /// The final results of the processes that have been replaced during the drain.
    replaced_processes: BTreeMap<u64, ArrivalStats>,
    /// The starts of the trials whose first packet arrived. No common outage began before them.
    control_times: BTreeSet<Instant>,
    /// The connections in [`Phase::Testing`], and when they are next looked at.
    tested_keys: BTreeSet<ConnectionKey>,
    test_at: Instant,
    histories: FxHashMap<ConnectionKey, History>,
    /// For each group that came back for an overdue member, the target that its other members have
    /// confirmed, and since when the group could move again. Any other target would test them all.
    retry_targets: FxHashMap<ConnectionKey, (ServerId, Option<Instant>)>,
    /// When a connection may try a target again on which it has failed repeatedly.
    backoff_ends: FxHashMap<(ConnectionKey, ServerId), Instant>,
}

impl HealthMonitor {
    /// Starts a drain, or another round of the same one.
    pub fn start_drain(&mut self) {
        if std::mem::replace(&mut self.is_drain_active, true) {
            return;
        }
        self.replaced_processes.clear();
        let Ledger { moves, targets, .. } = &mut self.ledger;
        for target in targets.values_mut() {
            target.process_id = std::mem::take(target).process_id;
        }
        for entry in moves.values() {
            (targets.entry(entry.server_id()).or_default()).add_count(entry.phase, 1);
        }
    }

    /// Connections without a result are still followed.
    pub fn end_drain(&mut self) {
        self.is_drain_active = false;
        let moves = &mut self.ledger.moves;
        moves.retain(|_, it| {
            !matches!(
                it.phase,
                Phase::Confirmed | Phase::Unconfirmed | Phase::Deferred
            )
        });
        (self.ledger.targets.values_mut()).for_each(|it| it.summary = TargetSummary::default());
        self.initially_silent_keys = FxHashSet::default();
        self.control_times.clear();
        self.histories = FxHashMap::default();
        self.retry_targets = FxHashMap::default();
        self.backoff_ends = FxHashMap::default();
    }

    /// Notes which process of `target` gets connections from now on. What clients have shown about
    /// an earlier one does not apply to it.
    pub fn set_process(&mut self, target: ServerId, process_id: u64) {
        let previous = self.ledger.get_target(target).process_id;
        if let Some(previous_id) = previous.filter(|id| *id != process_id) {
            self.abandon_targets(|id| id == target);
            let moves = &mut self.ledger.moves;
            moves.retain(|_, entry| entry.server_id() != target);
            self.tested_keys.retain(|key| moves.get(key).is_some());
            self.forget_confirmed_members(target);
            let record = std::mem::take(self.ledger.get_target(target));
            self.replaced_processes.insert(previous_id, record.stats);
        }
        self.ledger.get_target(target).process_id = Some(process_id);
    }

    /// Passes on what the controller knows about `target`.
    pub fn set_summary(&mut self, target: ServerId, summary: TargetSummary) {
        self.needs_poll = true;
        self.ledger.get_target(target).set_summary(summary);
    }

    /// Whether every connection has a result.
    pub fn is_empty(&self) -> bool {
        (self.ledger.targets.values()).all(|it| it.stats.pending_count + it.count_suspects() == 0)
    }

    /// Whether [`Self::poll`] is due, whatever [`Self::next_timeout`] returned after its latest call.
    #[inline]
    pub fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    /// When [`Self::poll`] has work. It visits every query.
    pub fn next_timeout(&self) -> Instant {
        let test_time = (!self.tested_keys.is_empty()).then_some(self.test_at);
        let queries = self.ledger.queries.values();
        let query_times = queries.map(|it| it.timer.map_or(it.send_time, |timer| timer.due_at));
        (query_times.chain(test_time)).fold(self.arrivals.next_timeout(), Instant::min)
    }

    /// The connections that have moved apart from any drain, and have no result but are not overdue.
    pub fn count_pending_joins(&self) -> usize {
        let is_join = |entry: &Move| entry.is_directed && matches!(entry.phase, Phase::Pending(_));
        self.ledger.moves.values().filter(|it| is_join(it)).count()
    }

    /// What the clients of the latest drain have confirmed.
    pub fn get_status(&self) -> ConfirmationStatus {
        let mut status = ConfirmationStatus {
            processes: self.replaced_processes.clone(),
            recheck_counts: self.recheck_counts,
            unreached_arrival_count: self.arrivals.unreached_keys.len(),
            ..ConfirmationStatus::default()
        };
        for target in self.ledger.targets.values() {
            status.unsettled_count +=
                (target.stats.pending_count + target.count_suspects()) as usize;
            status.overdue_count += target.overdue_count as usize;
            status.recalled_count += target.recalled_count as usize;
            status.newly_silent_count +=
                target.stats.unconfirmed_count - target.stats.deferred_count;
            let id = (target.process_id).filter(|_| target.stats != ArrivalStats::default());
            status.processes.extend(id.map(|id| (id, target.stats)));
        }
        for key in &self.initially_silent_keys {
            let phase = self.ledger.moves.get(key).map(|it| it.phase);
            status.newly_silent_count -= u64::from(phase == Some(Phase::Unconfirmed));
        }
        status
    }

    /// How many more connections may move to `target` now.
    pub fn get_allowance(&self, now: Instant, target: ServerId, worker_count: u8) -> usize {
        let initial = TargetRecord::default();
        let record = self.ledger.targets.get(&target).unwrap_or(&initial);
        record.get_allowance(now, self.load, worker_count)
    }

    /// Whether the drain may fill the capacity that `target` keeps in reserve.
    pub fn lends_reserve(&self, target: ServerId) -> bool {
        (self.ledger.targets.get(&target)).is_some_and(|it| it.summary.lends_reserve)
    }

    /// Whether `target` should get the clients that answer fastest.
    pub fn is_unproven(&self, target: ServerId) -> bool {
        (self.ledger.targets.get(&target)).is_none_or(|it| it.window_growth == 0)
    }

    /// Starts to follow the connections `keys`, which `target` has just activated with `group_count` groups.
    pub fn record_moves(
        &mut self,
        now: Instant,
        target: Peer,
        keys: &[ConnectionKey],
        group_count: usize,
        is_directed: bool,
    ) {
        let entry = Move {
            target,
            phase: Phase::Pending(match self.is_drain_active {
                true => Trial::Arrival,
                false => Trial::Join,
            }),
            start_time: now,
            is_directed,
            query_id: 0,
        };
        self.ledger.get_target(entry.server_id()).stats.group_count += group_count as u64;
        for &key in keys {
            self.tested_keys.remove(&key);
            self.ledger.insert_move(key, entry);
        }
        let send_at = self.compute_query_time(now, &entry);
        (self.ledger).schedule_queries(keys, send_at, Duration::ZERO);
    }

    /// Whether so many clients have confirmed `target` during the drain that idle ones need not.
    pub fn is_widely_confirmed(&self, target: ServerId) -> bool {
        self.is_drain_active
            && (self.ledger.targets.get(&target)).is_some_and(|it| {
                it.is_widely_confirmed() && it.stats.trials.reproduced_failure_count == 0
            })
    }

    /// Records the idle connections `keys`, which `target` has activated without a packet to their clients.
    /// They come back if it fails.
    pub fn record_deferred_moves(&mut self, now: Instant, target: Peer, keys: &[ConnectionKey]) {
        let entry = Move {
            target,
            phase: Phase::Deferred,
            start_time: now,
            is_directed: false,
            query_id: 0,
        };
        for &key in keys.iter().filter(|_| self.is_drain_active) {
            self.ledger.insert_move(key, entry);
        }
    }

    /// Most clients confirm within one long interval. Only a small window, a recall or the end of the
    /// drain need an earlier report, and the longer a client has been awaited, the less so.
    fn compute_query_time(&self, now: Instant, entry: &Move) -> Instant {
        let target = &self.ledger.targets[&entry.server_id()];
        let is_urgent = self.load.is_idle && self.is_drain_active
            || target.window_growth < POLICY.window_growth.pow(2)
            || matches!(entry.phase, Phase::Recalled(_));
        let interval = match is_urgent {
            _ if target.has_unread_answers(self.load) => POLICY.max_drain_delay,
            true => ((now - entry.start_time) / 8).min(POLICY.poll_interval),
            false => POLICY.poll_interval,
        };
        // Queries that are due together share a datagram, and a wake-up on each side.
        (now + interval.max(POLICY.min_poll_interval / 2)).round_up(POLICY.min_poll_interval)
    }

    /// Notes that a connection with `idle_timeout` has been committed to `target`.
    pub fn record_idle_timeout(&mut self, target: ServerId, idle_timeout: Duration) {
        let minimum = &mut self.ledger.get_target(target).stats.min_idle_timeout;
        *minimum = Some(idle_timeout.min(minimum.unwrap_or(Duration::MAX)));
    }

    /// Excludes the clients that are silent now from [`ConfirmationStatus::newly_silent_count`].
    pub fn record_silent_clients(&mut self) {
        (self.must_record_silent_clients, self.needs_poll) = (true, true);
    }

    /// Has a sample of the confirmed clients of `target`, or of each target, acknowledge another packet.
    pub fn recheck_clients(&mut self, now: Instant, target: Option<ServerId>) {
        self.needs_poll = true;
        if target.is_none() {
            self.recheck_counts = (0, 0);
        }
        let mut ids = Vec::from_iter(self.ledger.targets.keys().copied());
        ids.retain(|&id| target.is_none_or(|it| it == id));
        for id in ids {
            self.ledger.get_target(id).sampled_count = 0;
            self.ledger.recheck(now, id, POLICY.initial_window);
        }
    }

    /// Starts to check that the client of `key`, which has started to run here at `epoch`, receives packets.
    pub fn record_activation(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.arrivals.record_activation(now, key, epoch);
    }

    /// The connections of [`ConfirmationStatus::unreached_arrival_count`], which should move to another node.
    pub fn list_unreached_keys(&self) -> Vec<ConnectionKey> {
        self.arrivals.unreached_keys.iter().copied().collect()
    }

    /// Handles a QUERY or a REPORT of `peer`. Returns the connections that it asks for, or `None` if
    /// `plaintext` is malformed. `find_departure` locates a connection that the host lacks.
    pub fn handle_message<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        peer: Peer,
        plaintext: &[u8],
        find_departure: impl Fn(ConnectionKey) -> Option<Departure>,
    ) -> Option<Vec<ConnectionKey>> {
        let message = Message::decode(plaintext)?;
        match message.is_report {
            true => self.handle_report(context, message).map(|()| Vec::new()),
            false => Some(answer_query(context, peer, message, find_departure)),
        }
    }

    /// Stops waiting for the confirmations of the targets that are proven dead.
    pub fn abandon_targets(&mut self, is_dead: impl Fn(ServerId) -> bool) {
        let queries = self.ledger.queries.iter();
        let dead = queries.filter(|(_, query)| is_dead(query.target.worker.server_id));
        for id in Vec::from_iter(dead.map(|(id, _)| *id)) {
            self.ledger.abandon_query(id, None);
        }
    }

    /// Sends the queries that are due, and checks the returned and the arrived clients. A target that
    /// makes no progress for `timeout` is no longer awaited.
    pub fn poll<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        load: SourceLoad,
        timeout: Duration,
    ) {
        let now = context.now;
        self.needs_poll = false;
        if !std::mem::replace(&mut self.load, load).is_idle && load.is_idle {
            for query in self.ledger.queries.values_mut() {
                query.send_time = query.send_time.min(now + POLICY.min_poll_interval);
            }
        }
        if std::mem::take(&mut self.must_record_silent_clients) {
            let mut keys = list_client_keys(context.host);
            keys.retain(|&key| {
                let response = context.host.poll_client_response(key);
                response.is_some_and(|it| it.expected_delay == Duration::MAX)
            });
            self.initially_silent_keys = keys.into_iter().collect();
        }
        self.backoff_ends.retain(|_, end| *end > now);
        for id in self.ledger.poll_queries(context, timeout) {
            (self.ledger).abandon_query(id, self.is_drain_active.then_some(now));
        }
        self.poll_tests(context);
        self.arrivals.poll(now, load.input_delay, context.host);
    }

    fn forget_confirmed_members(&mut self, target: ServerId) {
        for history in self.histories.values_mut() {
            history.confirmed_targets.retain(|id| *id != target);
        }
    }
}
