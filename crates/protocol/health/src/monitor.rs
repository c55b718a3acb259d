//! A worker's record of the connections that it has moved, and of those that have arrived.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use quic_handoff_peer::Peer;
use quic_handoff_types::{ConnectionKey, Instant, ServerId, timing};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::arrivals::Arrivals;
use crate::context::{Context, Departure, SourceLoad};
use crate::host::{HealthHost, list_client_keys};
use crate::message::{
    Exchange, MAX_QUERY_COUNT, Message, Observation, QueryId, answer_confirmation_query,
    decode_report, observe_connection,
};
use crate::query::{ConfirmationQuery, change_state};
use crate::state::{Reason, State};
use crate::target_stats::{MAX_WAIT, TargetReport, TargetStats};

/// The interval of queries while the window depends on them, and of tests on the source.
const SHORT_INTERVAL: Duration = Duration::from_millis(4);
/// The interval once the window is open. Most clients confirm within the first.
const LONG_INTERVAL: Duration = Duration::from_millis(60);
/// The interval while the answers may wait on this worker, which then has no time to spare.
const UNREAD_ANSWER_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of requests to return connections.
const RECALL_INTERVAL: Duration = Duration::from_millis(10);
/// The interval doubles up to this while the target does not answer.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(120);
/// The window growth from which [`LONG_INTERVAL`] applies.
const OPEN_WINDOW_GROWTH: usize = 1_024;
/// The source gives up after this many unanswered queries or unmet recalls, and its timeout.
/// Counting queries keeps a pause or a clock jump of the source from ending the wait.
const MIN_ATTEMPT_COUNT: u16 = 20;
/// The confirmed connections that are checked again when a later one fails. If the target has
/// stopped reaching clients, they fail too.
const RECHECK_COUNT: usize = 16;
/// A client that is asked again is silent after this long and [`PROBE_TIMEOUT_COUNT`] probe timeouts,
/// or after [`MAX_WAIT`].
const RECONFIRMATION_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a silent client that sends again has to acknowledge the target.
const RESUMED_CLIENT_TIMEOUT: Duration = Duration::from_millis(250);
/// The least wait for a client that has joined a group. Its recall moves that whole group, so it
/// must outlast an outage of 300 ms and the probe timeout that has grown meanwhile.
const MIN_JOIN_WAIT: Duration = Duration::from_millis(700);
/// How long a connection avoids a target after its second failure there. It doubles four times.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
/// For this long a returned group that could move waits for its previous target.
const RETRY_TARGET_TIMEOUT: Duration = Duration::from_millis(500);
/// A returned client is silent after this many probe timeouts, and [`MIN_PROBE_DURATION`].
const PROBE_TIMEOUT_COUNT: u8 = 2;
const MIN_PROBE_DURATION: Duration = Duration::from_millis(100);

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
    /// [`reconfirm_clients`](HealthMonitor::reconfirm_clients), and those that have not.
    pub reconfirmation_counts: (u64, u64),
    /// The unconfirmed clients that were not yet silent at
    /// [`record_silent_clients`](HealthMonitor::record_silent_clients).
    pub newly_silent_count: u64,
    /// The results for the latest process of each target.
    pub targets: BTreeMap<ServerId, TargetReport>,
    /// The same for every process, by the ID that
    /// [`set_process`](HealthMonitor::set_process) has given it.
    pub processes: BTreeMap<u64, TargetReport>,
}

/// A confirmed connection. It is kept until the drain ends, because its target can still fail.
#[derive(Clone, Copy)]
struct ConfirmedMove {
    target: Peer,
    moved_at: Instant,
    /// Whether the latest reconfirmation has asked its client.
    is_sampled: bool,
}

/// A returned connection, which stays on the source until its client answers or proves silent.
struct ControlProbe {
    target: ServerId,
    moved_at: Instant,
    start_time: Instant,
    /// Whether the result counts for or against the target.
    is_counted: bool,
}

/// One worker's confirmations in both directions.
#[derive(Default)]
pub struct HealthMonitor {
    arrivals: Arrivals,
    /// Whether a method has made work for [`Self::poll`] since its latest call.
    needs_poll: bool,
    /// The targets that client packets are known to reach.
    reached_targets: Vec<ServerId>,
    /// Whether the next poll fills `initially_silent_keys`.
    must_record_silent_clients: bool,
    initially_silent_keys: FxHashSet<ConnectionKey>,
    is_drain_active: bool,
    reconfirmation_counts: (u64, u64),
    /// The statistics are about the process in `process_ids`.
    stats: BTreeMap<ServerId, TargetStats>,
    process_ids: BTreeMap<ServerId, u64>,
    /// The final results of the processes that have been replaced during the drain.
    replaced_processes: BTreeMap<u64, TargetReport>,
    queries: BTreeMap<QueryId, ConfirmationQuery>,
    /// Numbers the queries. A link's key is for two processes, so the numbers need not be random.
    query_count: u128,
    confirmed: FxHashMap<ConnectionKey, ConfirmedMove>,
    /// The query of each connection in [`State::Recalled`].
    recalled: FxHashMap<ConnectionKey, QueryId>,
    /// The connections that this drain has recalled from an overloaded target.
    displaced_keys: FxHashSet<ConnectionKey>,
    probes: BTreeMap<ConnectionKey, ControlProbe>,
    probe_at: Instant,
    /// The clients that did not answer the source either, and whether another test may follow. One
    /// that never acknowledges anything must not keep the drain from ending.
    silent_keys: FxHashMap<ConnectionKey, bool>,
    /// Members that had confirmed a target when their group came back. They are not tested on it
    /// again, or each move of a large group would find further members in an outage.
    confirmed_members: FxHashSet<(ConnectionKey, ServerId)>,
    /// For each group that came back for an overdue member, the target that its other members have
    /// confirmed, and since when the group could move again. Any other target would test them all.
    retry_targets: FxHashMap<ConnectionKey, (ServerId, Option<Instant>)>,
    failure_counts: FxHashMap<(ConnectionKey, ServerId), u32>,
    /// When a connection may try a target again on which it has failed repeatedly.
    backoff_ends: FxHashMap<(ConnectionKey, ServerId), Instant>,
}

impl HealthMonitor {
    /// Starts a drain, or another round of the same one.
    pub fn start_drain(&mut self) {
        if !std::mem::replace(&mut self.is_drain_active, true) {
            self.confirmed.clear();
            self.displaced_keys.clear();
            self.replaced_processes.clear();
            for stats in self.stats.values_mut() {
                let mut fresh = TargetStats::default();
                fresh.pending_count = stats.pending_count;
                fresh.suspect_count = stats.suspect_count;
                *stats = fresh;
            }
        }
    }

    /// Connections without a result are still followed.
    pub fn end_drain(&mut self) {
        self.is_drain_active = false;
        let entries = self
            .queries
            .values_mut()
            .flat_map(|query| &mut query.entries);
        for (_, state) in entries.filter(|(_, state)| *state == State::Silent) {
            *state = State::Finished;
        }
        self.confirmed = FxHashMap::default();
        self.silent_keys = FxHashMap::default();
        self.initially_silent_keys = FxHashSet::default();
        self.confirmed_members = FxHashSet::default();
        self.retry_targets = FxHashMap::default();
        self.failure_counts = FxHashMap::default();
        self.backoff_ends = FxHashMap::default();
    }

    /// Notes which process of `target` gets connections from now on. What clients have shown about
    /// an earlier one does not apply to it.
    pub fn set_process(&mut self, target: ServerId, process_id: u64) {
        let previous = self.process_ids.insert(target, process_id);
        let Some(previous_id) = previous.filter(|id| *id != process_id) else {
            return;
        };
        self.abandon_targets(|id| id == target);
        (self.confirmed).retain(|_, confirmed| confirmed.target.worker.server_id != target);
        self.probes.retain(|_, probe| probe.target != target);
        self.confirmed_members.retain(|(_, id)| *id != target);
        if let Some(stats) = self.stats.remove(&target) {
            (self.replaced_processes.entry(previous_id).or_default()).add(&stats.report);
        }
    }

    /// Whether every connection has a result.
    pub fn is_empty(&self) -> bool {
        (self.stats.values()).all(|it| it.pending_count + it.suspect_count == 0)
    }

    /// Whether [`Self::poll`] is due, whatever [`Self::next_timeout`] returned after its latest call.
    #[inline]
    pub fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    /// When [`Self::poll`] has work. It visits every unfinished query.
    pub fn next_timeout(&self) -> Instant {
        let query_times = self.queries.values().map(|query| query.query_at);
        let probe_time = (!self.probes.is_empty()).then_some(self.probe_at);
        query_times
            .chain(probe_time)
            .fold(self.arrivals.next_timeout(), Instant::min)
    }

    /// The connections that have moved apart from any drain, and have no result but are not overdue.
    pub fn count_pending_joins(&self) -> usize {
        let queries = self.queries.values().filter(|query| query.is_directed);
        let entries = queries.flat_map(|query| &query.entries);
        entries
            .filter(|(_, state)| *state == State::Pending)
            .count()
    }

    /// What the clients of the latest drain have confirmed.
    pub fn get_status(&self) -> ConfirmationStatus {
        let stats = self.stats.iter();
        let suspect_count: usize = stats.clone().map(|(_, e)| e.suspect_count).sum();
        let pending_count: usize = stats.clone().map(|(_, e)| e.pending_count).sum();
        let mut processes = self.replaced_processes.clone();
        for (target, stats) in stats.clone() {
            if let Some(&process_id) = self.process_ids.get(target) {
                (processes.entry(process_id).or_default()).add(&stats.report);
            }
        }
        let entries = self.queries.values().flat_map(|query| &query.entries);
        let newly_silent = entries.filter(|(key, state)| {
            *state == State::Silent && !self.initially_silent_keys.contains(key)
        });
        ConfirmationStatus {
            processes,
            newly_silent_count: newly_silent.count() as u64,
            reconfirmation_counts: self.reconfirmation_counts,
            unsettled_count: pending_count + suspect_count,
            overdue_count: suspect_count - self.recalled.len() - self.probes.len(),
            recalled_count: self.recalled.len(),
            unreached_arrival_count: self.arrivals.unreached_keys.len(),
            targets: stats.map(|(id, e)| (*id, e.report)).collect(),
        }
    }

    /// How many more connections may move to `target` now.
    pub fn get_allowance(&self, now: Instant, target: ServerId, worker_count: u8) -> usize {
        let initial = TargetStats::default();
        (self.stats.get(&target).unwrap_or(&initial)).get_allowance(now, worker_count)
    }

    /// Whether `target` should get the clients that answer fastest.
    pub fn is_unproven(&self, target: ServerId) -> bool {
        (self.stats.get(&target)).is_none_or(|stats| stats.window_growth() == 0)
    }

    /// Whether a target has been asked to return the connection `key`.
    pub fn is_recalled(&self, key: ConnectionKey) -> bool {
        self.recalled.contains_key(&key)
    }

    /// Whether `target` has been asked to return any connection.
    pub fn is_recalling_from(&self, target: ServerId) -> bool {
        (self.recalled.values()).any(|id| self.queries[id].target.worker.server_id == target)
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
        let stats = self.stats.entry(target.worker.server_id).or_default();

        stats.report.group_count += group_count as u64;

        stats.pending_count += keys.len();
        let query_at = compute_query_time(now, select_interval(stats));
        for keys in keys.chunks(MAX_QUERY_COUNT) {
            let query = ConfirmationQuery::new(now, target, keys, State::Pending);
            self.query_count += 1;
            let id = QueryId(self.query_count);
            self.queries.insert(
                id,
                ConfirmationQuery {
                    query_at,
                    is_join: !self.is_drain_active,
                    is_directed,
                    ..query
                },
            );
        }
    }

    /// Notes that a connection with `idle_timeout` has been committed to `target`.
    pub fn record_idle_timeout(&mut self, target: ServerId, idle_timeout: Duration) {
        let report = &mut self.stats.entry(target).or_default().report;
        report.min_idle_timeout =
            Some(idle_timeout.min(report.min_idle_timeout.unwrap_or(Duration::MAX)));
    }

    /// Notes that a client of another worker has confirmed `target`, and whether any IPv4 and any IPv6
    /// client has.
    pub fn set_confirmed_families(&mut self, target: ServerId, families: [bool; 2]) {
        self.needs_poll = true;
        let stats = self.stats.entry(target).or_default();
        stats.confirmed_families = families;
        stats.widen_window();
    }

    /// Lists the targets that client packets are known to reach. A connection that any other returns
    /// for a test gets [`HealthHost::force_id_rotation`].
    pub fn set_reached_targets(&mut self, targets: Vec<ServerId>) {
        self.reached_targets = targets;
    }

    /// Excludes the clients that are silent now from [`ConfirmationStatus::newly_silent_count`].
    pub fn record_silent_clients(&mut self) {
        (self.must_record_silent_clients, self.needs_poll) = (true, true);
    }

    /// Starts to check that the client of `key`, which has started to run here at `epoch`, receives packets.
    pub fn record_activation(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.arrivals.record_activation(now, key, epoch);
    }

    /// The connections of [`ConfirmationStatus::unreached_arrival_count`], which should move to another node.
    pub fn list_unreached_keys(&self) -> Vec<ConnectionKey> {
        self.arrivals.unreached_keys.iter().copied().collect()
    }

    /// Asks for every overdue connection back. This and the next two methods need a node that the site
    /// does not take for drained.
    pub fn allow_returns(&mut self, now: Instant) {
        self.needs_poll = true;
        self.recall_queried(now, Reason::Silence, |_, state| state == State::Overdue);
    }

    /// Stops trusting `target`, and asks for every connection back. An earlier confirmation says
    /// nothing about the target now.
    pub fn reject_target(&mut self, now: Instant, target: ServerId) {
        self.needs_poll = true;
        let is_unfinished = |state| !matches!(state, State::Finished | State::Recalled(_));
        self.recall_queried(now, Reason::Rejection, |id, state| {
            id == target && is_unfinished(state)
        });
        self.query_confirmed(now, target, usize::MAX, State::Recalled(Reason::Rejection));
        (self.stats.entry(target).or_default()).close_window(now);
        self.confirmed_members.retain(|(_, id)| *id != target);
        self.retry_targets.retain(|_, (id, _)| *id != target);
        self.backoff_ends.clear();
    }

    /// Asks `target` for the latest `count` confirmed connections back. A drain asks for each only
    /// once: one that overloads a second target would overload any.
    pub fn recall_latest(&mut self, now: Instant, target: ServerId, count: usize) {
        self.needs_poll = true;
        self.query_confirmed(now, target, count, State::Recalled(Reason::Placement));
    }

    /// Has the latest confirmed clients of each target acknowledge another packet.
    pub fn reconfirm_clients(&mut self, now: Instant) {
        self.needs_poll = true;
        self.reconfirmation_counts = (0, 0);
        (self.confirmed.values_mut()).for_each(|confirmed| confirmed.is_sampled = false);
        (self.stats.values_mut()).for_each(|stats| stats.sampled_count = 0);
        for target in Vec::from_iter(self.stats.keys().copied()) {
            self.query_confirmed(
                now,
                target,
                RECHECK_COUNT,
                State::Reconfirming { has_started: false },
            );
        }
    }

    fn collect_silent_clients(&mut self, host: &mut impl HealthHost) {
        let mut keys = list_client_keys(host);
        keys.retain(|&key| {
            (host.poll_client_response(key)).is_some_and(|it| it.expected_delay == Duration::MAX)
        });
        self.initially_silent_keys = keys.into_iter().collect();
    }

    fn recall_queried(
        &mut self,
        now: Instant,
        reason: Reason,
        is_chosen: impl Fn(ServerId, State) -> bool,
    ) {
        for (&id, query) in &mut self.queries {
            let server_id = query.target.worker.server_id;
            let stats = self.stats.entry(server_id).or_default();
            for (key, state) in &mut query.entries {
                if is_chosen(server_id, *state) {
                    change_state(stats, state, State::Recalled(reason));
                    self.recalled.insert(*key, id);
                    (query.query_at, query.progress_at, query.attempt_count) = (now, now, 0);
                }
            }
        }
    }

    /// Follows the latest `count` confirmed connections on `target` again, in `state`.
    fn query_confirmed(&mut self, now: Instant, target: ServerId, count: usize, state: State) {
        let is_sample = matches!(state, State::Reconfirming { .. });
        let is_displacement = state == State::Recalled(Reason::Placement);
        let mut chosen: Vec<_> = (self.confirmed.iter())
            .filter(|(key, _)| !(is_displacement && self.displaced_keys.contains(key)))
            .filter(|(_, confirmed)| confirmed.target.worker.server_id == target)
            .filter(|(_, confirmed)| !(is_sample && confirmed.is_sampled))
            .map(|(key, confirmed)| (*key, *confirmed))
            .collect();
        chosen
            .sort_unstable_by_key(|(key, confirmed)| (std::cmp::Reverse(confirmed.moved_at), *key));
        chosen.truncate(count);
        if is_displacement {
            self.displaced_keys.extend(chosen.iter().map(|it| it.0));
        }
        chosen.sort_by_key(|(_, confirmed)| confirmed.target.worker);
        let stats = self.stats.entry(target).or_default();
        let groups = chosen.chunk_by(|(_, left), (_, right)| left.target == right.target);
        for group in groups.flat_map(|group| group.chunks(MAX_QUERY_COUNT)) {
            self.query_count += 1;
            let id = QueryId(self.query_count);
            let keys: Vec<_> = group.iter().map(|(key, _)| *key).collect();
            let mut query = ConfirmationQuery::new(now, group[0].1.target, &keys, State::Finished);
            for (key, entry_state) in &mut query.entries {
                self.confirmed.remove(key);
                stats.report.confirmed_count -= 1;
                change_state(stats, entry_state, state);
                if matches!(state, State::Recalled(_)) {
                    self.recalled.insert(*key, id);
                }
            }
            self.queries.insert(id, query);
        }
    }

    /// Notes that `target` has returned one connection, or the `group` with the members `keys`.
    /// Returns whether its IDs
    /// may route to a worker that gets no client packets.
    pub fn record_return(
        &mut self,
        now: Instant,
        target: ServerId,
        group: Option<ConnectionKey>,
        keys: impl Iterator<Item = ConnectionKey>,
    ) -> bool {
        let report = &mut self.stats.entry(target).or_default().report;
        report.group_count = (report.group_count).saturating_sub(group.is_some().into());
        let (mut is_probing, mut was_overdue) = (false, false);
        for key in keys {
            self.record_connection_return(now, key);
            is_probing |= self.is_probing(key);
            was_overdue |= self.probes.get(&key).is_some_and(|probe| probe.is_counted);
        }
        if let Some(group) = group
            && was_overdue
            && self.is_drain_active
        {
            self.retry_targets.insert(group, (target, None));
        }
        is_probing && !self.reached_targets.contains(&target)
    }

    fn record_connection_return(&mut self, now: Instant, key: ConnectionKey) {
        if let Some(confirmed) = self.confirmed.remove(&key) {
            let target = confirmed.target.worker.server_id;
            self.stats.entry(target).or_default().report.confirmed_count -= 1;
            self.confirmed_members.insert((key, target));
        }
        // The rest of a group can come back before it has a result.
        let has_key = |query: &ConfirmationQuery| query.find_unfinished(key).is_some();
        let id = (self.recalled.remove(&key))
            .or_else(|| Some(*self.queries.iter().find(|(_, query)| has_key(query))?.0));
        let Some(query) = id.and_then(|id| self.queries.get_mut(&id)) else {
            return;
        };
        let target = query.target.worker.server_id;
        let stats = self.stats.entry(target).or_default();
        let index = query.find_unfinished(key).expect("the query has the key");
        let state = &mut query.entries[index].1;
        let is_counted = matches!(*state, State::Recalled(Reason::Silence) | State::Overdue);
        // A failed target's probe timeouts would make the client seem silent to the next one.
        let needs_probe = is_counted || *state == State::Recalled(Reason::Rejection);
        change_state(stats, state, State::Finished);
        (stats.returned_at, query.attempt_count) = (now, 0);
        if needs_probe && let Entry::Vacant(entry) = self.probes.entry(key) {
            entry.insert(ControlProbe {
                target,
                moved_at: query.moved_at,
                start_time: now,
                is_counted,
            });
            stats.suspect_count += 1;
            self.probe_at = now;
        }
    }

    /// Whether `key` has come back, and must stay until its client answers or proves silent.
    pub fn is_probing(&self, key: ConnectionKey) -> bool {
        self.probes.contains_key(&key)
    }

    /// The only target for the group `key`, which could move now.
    pub fn poll_retry_target(&mut self, now: Instant, key: ConnectionKey) -> Option<ServerId> {
        let (target, start_time) = self.retry_targets.get_mut(&key)?;
        (now < *start_time.get_or_insert(now) + RETRY_TARGET_TIMEOUT).then_some(*target)
    }

    /// Whether the connection `key` has failed on `target` repeatedly, and waits before its next trial.
    pub fn must_avoid(&self, key: ConnectionKey, target: ServerId) -> bool {
        self.backoff_ends.contains_key(&(key, target))
    }

    /// Whether any connection is in a control probe, or must avoid a target.
    pub fn has_control_probes(&self) -> bool {
        !self.probes.is_empty() || !self.backoff_ends.is_empty()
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
        Some(match Message::decode(plaintext)? {
            Message::Query(query) => {
                answer_confirmation_query(context, peer, query, find_departure)
            }
            Message::Report(report) => {
                self.handle_report(context.now, report);
                Vec::new()
            }
        })
    }

    fn handle_report(&mut self, now: Instant, report: Exchange<'_>) {
        let Some(query) = self.queries.get_mut(&report.id) else {
            return;
        };
        let (target, moved_at) = (query.target, query.moved_at);
        let stats = self.stats.entry(target.worker.server_id).or_default();
        query.unanswered_count = 0;
        let mut entries_by_worker = BTreeMap::<_, Vec<_>>::new();
        let mut ended_sample_count = 0;
        // A confirmation changes the result of the other clients.
        let mut observations: Vec<_> = query
            .entries
            .iter_mut()
            .zip(decode_report(report.body))
            .collect();
        observations.sort_by_key(|(_, observation)| !observation.is_confirmed());
        for ((key, state), observation) in observations {
            let was_confirmed = (self.confirmed_members).contains(&(*key, target.worker.server_id));
            let (mut next, is_confirmed) = match (observation, *state) {
                (_, State::Finished) | (Observation::Suspended, _) => continue,
                (Observation::OnWorker(index), _) => {
                    let entry = (*key, std::mem::replace(state, State::Finished));
                    entries_by_worker.entry(index).or_default().push(entry);
                    continue;
                }
                (Observation::Running(response), State::Rechecked) if !response.is_confirmed => {
                    (State::Overdue, false)
                }
                (Observation::Running(response), State::Reconfirming { has_started })
                    if response.is_confirmed =>
                {
                    stats.sampled_count += usize::from(!has_started);
                    self.reconfirmation_counts.0 += 1;
                    (State::Finished, true)
                }
                (Observation::Running(response), State::Reconfirming { has_started }) => {
                    stats.sampled_count += usize::from(!has_started);
                    let has_timeouts = response.elapsed_timeout_count >= PROBE_TIMEOUT_COUNT;
                    let timeout = match has_timeouts {
                        true => RECONFIRMATION_TIMEOUT,
                        false => MAX_WAIT,
                    };
                    if now - moved_at < timeout {
                        (State::Reconfirming { has_started: true }, false)
                    } else {
                        self.reconfirmation_counts.1 += 1;
                        (State::Finished, true)
                    }
                }
                (_, State::Reconfirming { has_started }) => {
                    stats.sampled_count = stats.sampled_count.saturating_sub(has_started.into());
                    ended_sample_count += 1;
                    (State::Finished, true)
                }
                (_, State::Rechecked) => (State::Finished, true),
                (Observation::Running(response), _) if response.is_closed_by_server => {
                    // A join leaves input unread, which can make any node close the connection.
                    if *state != State::Silent && !query.is_directed {
                        stats.record_close(now);
                    }
                    (State::Finished, false)
                }
                (Observation::ClosedAfterInput(client_hash), state) => {
                    if state != State::Silent {
                        stats.record_close_after_input(client_hash);
                    }
                    (State::Finished, false)
                }
                (Observation::Absent, _) => {
                    stats.record_no_result();
                    (State::Finished, false)
                }
                (_, State::Recalled(Reason::Rejection | Reason::Placement)) => continue,
                // A late confirmation does not reopen a target that has been rejected since.
                (Observation::Running(response), State::Recalled(_)) if response.is_confirmed => {
                    (State::Finished, true)
                }
                (Observation::Running(response), _) if response.is_confirmed => {
                    stats.record_confirmation(moved_at, response.is_ipv6);
                    (State::Finished, true)
                }
                (Observation::Running(response), State::Pending)
                    if response.was_silent || self.silent_keys.contains_key(key) =>
                {
                    stats.record_no_result();
                    (State::Silent, false)
                }
                _ if stats.has_unread_answers => continue,
                (_, State::Pending) if query.is_join && now - moved_at < MIN_JOIN_WAIT => continue,
                (Observation::Running(response), State::Pending) => {
                    match stats.classify_client(now, moved_at, &response) {
                        State::Overdue
                            if was_confirmed && stats.is_proven(moved_at, response.is_ipv6) =>
                        {
                            (State::Silent, false)
                        }
                        state => (state, false),
                    }
                }
                (Observation::Running(response), State::Silent)
                    if response.is_sending
                        && !was_confirmed
                        && !stats.is_widely_confirmed()
                        && self.silent_keys.get(key) != Some(&false) =>
                {
                    (State::Resumed(now), false)
                }
                (_, State::Resumed(time)) if now - time >= RESUMED_CLIENT_TIMEOUT => {
                    (State::Overdue, false)
                }
                (Observation::Running(_), _) => continue,
            };
            if next == State::Silent && !self.is_drain_active {
                next = State::Finished;
            }
            let is_sampled = matches!(state, State::Reconfirming { .. });
            change_state(stats, state, next);
            self.recalled.remove(key);
            stats.report.confirmed_count += u64::from(is_confirmed);
            if is_confirmed && self.is_drain_active {
                self.confirmed.insert(
                    *key,
                    ConfirmedMove {
                        target,
                        moved_at,
                        is_sampled,
                    },
                );
            }
        }
        let is_sample_short = ended_sample_count > 0 && stats.sampled_count < RECHECK_COUNT;
        // A target that answers, but never returns a connection, also has to time out.
        if !query.has_recalled_entry() {
            (query.progress_at, query.attempt_count) = (now, 0);
        }
        for (index, entries) in entries_by_worker {
            let mut query = ConfirmationQuery::new(now, target, &[], State::Finished);
            self.query_count += 1;
            let id = QueryId(self.query_count);
            for (key, _) in &entries {
                self.recalled
                    .entry(*key)
                    .and_modify(|query_id| *query_id = id);
            }
            (query.target.worker.index, query.entries) = (index, entries);
            query.query_at = now + SHORT_INTERVAL;
            self.queries
                .insert(id, ConfirmationQuery { moved_at, ..query });
        }
        // Doubling finds a few open connections among thousands of closed ones in a few round trips.
        if is_sample_short {
            let state = State::Reconfirming { has_started: false };
            self.query_confirmed(now, target.worker.server_id, 2 * ended_sample_count, state);
        }
    }

    /// Stops waiting for the confirmations of the targets that are proven dead.
    pub fn abandon_targets(&mut self, is_dead: impl Fn(ServerId) -> bool) {
        let is_abandoned =
            |_: &_, query: &mut ConfirmationQuery| is_dead(query.target.worker.server_id);
        for (_, query) in self.queries.extract_if(.., is_abandoned) {
            query.abandon(&mut self.stats, &mut self.recalled);
        }
    }

    /// Sends the queries that are due, and checks the returned and the arrived clients. A target that
    /// makes no progress for `timeout` is abandoned.
    pub fn poll<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        load: SourceLoad,
        timeout: Duration,
    ) {
        self.needs_poll = false;
        self.poll_departures(context, load, timeout);
        self.arrivals.poll(context.now, context.host);
    }

    fn poll_departures<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        load: SourceLoad,
        timeout: Duration,
    ) {
        let now = context.now;
        if std::mem::take(&mut self.must_record_silent_clients) {
            self.collect_silent_clients(context.host);
        }
        self.backoff_ends.retain(|_, end| *end > now);

        for stats in self.stats.values_mut() {
            stats.record_input_delay(load.input_delay, load.is_close_imminent);
        }
        let has_ended = |_: &_, query: &mut ConfirmationQuery| {
            // A target returns thousands of connections one batch after another.
            let returned_at = self.stats[&query.target.worker.server_id].returned_at;
            let waited_for = now - query.progress_at.max(returned_at);
            query.entries.iter().all(|entry| entry.1 == State::Finished)
                || query.attempt_count >= MIN_ATTEMPT_COUNT && waited_for >= timeout
        };
        for (_, query) in self.queries.extract_if(.., has_ended).collect::<Vec<_>>() {
            query.abandon(&mut self.stats, &mut self.recalled);
        }
        for (&id, query) in &mut self.queries {
            if now >= query.query_at {
                let stats = &self.stats[&query.target.worker.server_id];
                let interval = match query.has_recalled_entry() {
                    true => RECALL_INTERVAL,
                    false => select_interval(stats),
                };
                // Slow clients and silent targets get fewer queries.
                let backoff = ((now - query.moved_at) / 8).min(LONG_INTERVAL);
                let retry_interval = interval * (1 << query.unanswered_count.min(5));
                let interval = retry_interval
                    .min(MAX_RETRY_INTERVAL)
                    .max(interval.max(backoff));
                query.query_at = compute_query_time(now, interval);
                query.send_query(context, id);
            }
        }
        if now < self.probe_at || self.probes.is_empty() {
            return;
        }
        self.probe_at = now + SHORT_INTERVAL;
        let mut probes = std::mem::take(&mut self.probes);
        probes.retain(|key, probe| !self.poll_probe(context, load, *key, probe));
        self.probes = probes;
    }

    /// Returns whether the test has a result.
    fn poll_probe<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        load: SourceLoad,
        key: ConnectionKey,
        probe: &ControlProbe,
    ) -> bool {
        let stats = self.stats.entry(probe.target).or_default();
        let (now, mut needs_recheck) = (context.now, false);
        let duration = now - probe.start_time;
        let observation = observe_connection(context.host, key);
        if observation.is_confirmed() {
            self.silent_keys.remove(&key);
        }
        match observation {
            Observation::Running(response) if response.is_confirmed && !probe.is_counted => {}
            // The client was only slow. No RTT sample spans a handoff, so it would be overdue again.
            // The full-size packet may be one of this worker's own, from before the handoff.
            Observation::Running(response)
                if response.is_previous_full_size_confirmed
                    && (response.is_previous_owner_confirmed || stats.is_confirmed) =>
            {
                stats.report.late_count += 1;
                if stats.is_widely_confirmed() {
                    self.silent_keys.insert(key, false);
                }
                stats.record_confirmation(probe.moved_at, response.is_ipv6);
            }
            Observation::Running(response) if response.is_confirmed => {
                let count = self.failure_counts.entry((key, probe.target)).or_default();
                needs_recheck =
                    stats.record_failure(now, probe.moved_at, response.is_ipv6, *count > 0);
                if let Some(exponent) = count.checked_sub(1) {
                    if let Some(group) = context.host.find_group(key) {
                        self.retry_targets.remove(&group);
                    }
                    (self.backoff_ends).insert(
                        (key, probe.target),
                        now + MIN_BACKOFF * (1 << exponent.min(4)),
                    );
                }
                *count += 1;
            }
            Observation::Running(response)
                if (response.elapsed_timeout_count < PROBE_TIMEOUT_COUNT
                    || duration < MIN_PROBE_DURATION)
                    && duration < stats.get_max_wait() =>
            {
                return false;
            }
            // Its answer may be among the packets that this worker has not read.
            Observation::Running(_)
                if load.input_delay >= timing::MAX_STALL && !stats.has_unread_answers =>
            {
                return false;
            }
            Observation::Running(response) => {
                let may_repeat = !response.is_sending && !self.silent_keys.contains_key(&key);
                self.silent_keys.insert(key, may_repeat);
                stats.record_silence();
            }
            _ => {}
        }
        stats.suspect_count -= 1;
        if needs_recheck {
            self.query_confirmed(now, probe.target, RECHECK_COUNT, State::Rechecked);
        }
        true
    }
}

/// Queries that are due together share a datagram, and a wake-up on each side.
fn compute_query_time(now: Instant, interval: Duration) -> Instant {
    match interval < LONG_INTERVAL {
        true => now + interval,
        false => (now + interval).round_up(SHORT_INTERVAL),
    }
}

fn select_interval(stats: &TargetStats) -> Duration {
    match stats.window_growth() < OPEN_WINDOW_GROWTH {
        _ if stats.has_unread_answers => UNREAD_ANSWER_INTERVAL,
        true => SHORT_INTERVAL,
        false => LONG_INTERVAL,
    }
}
