//! Follows each moved connection until its client acknowledges a packet of the target, and takes
//! it back otherwise.
//!
//! ```text
//! source                                     target
//!   | -- QUERY(keys) ------------------------> |  repeated until every key has a result
//!   | <- REPORT(what each client has done) --- |
//!   | -- QUERY(keys, return them) -----------> |  if a client is overdue
//!   | <- an ordinary handoff ----------------- |
//! ```
//!
//! A client that then answers the source is evidence against the target. One that does not is
//! silent, and moves again without a confirmation. No safety property depends on this module.

mod arrivals;
mod evidence;
mod query;
mod watch;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::arrivals::Arrivals;
pub use self::evidence::TargetReport;
use self::evidence::{Evidence, MAX_WAIT};
use self::query::{MAX_QUERY_COUNT, Observation, decode_report, is_full_size_required};
pub(crate) use self::query::{answer_confirmation_query, observe_connection};
use self::watch::{Reason, State, Watch, change_state};
use crate::Host;
use crate::context::Context;
use crate::link::Peer;
use crate::machine::HandoffId;
use crate::message::Exchange;
use crate::offer::OfferEntry;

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
/// The source gives up after this many unanswered queries or unmet recalls, and `refusal_timeout`.
/// Counting queries keeps a pause or a clock jump of the source from ending the wait.
const MIN_ATTEMPT_COUNT: u16 = 20;
/// The confirmed connections that are checked again when a later one fails. If the target has
/// stopped reaching clients, they fail too.
const RECHECK_COUNT: usize = 16;
/// A client that is asked again is silent after this long and [`TEST_TIMEOUT_COUNT`] probe timeouts,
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
/// A returned client is silent after this many probe timeouts, and [`MIN_TEST_DURATION`].
const TEST_TIMEOUT_COUNT: u8 = 2;
const MIN_TEST_DURATION: Duration = Duration::from_millis(100);

/// The progress of one worker's confirmations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConfirmationStatus {
    /// Moved connections without a result, the following two included. During a limited drain it
    /// omits joins that are not overdue, because a serving node may always have some.
    pub unsettled_count: usize,
    /// Connections that wait for [`allow_returns`](crate::HandoffEndpoint::allow_returns).
    pub overdue_count: usize,
    /// Connections that a target has been asked to return.
    pub recalled_count: usize,
    /// Connections that have moved here, and whose clients send but acknowledge nothing.
    pub stranded_count: usize,
    /// The clients that have answered since the latest
    /// [`reconfirm_clients`](crate::HandoffEndpoint::reconfirm_clients), and those that have not.
    pub reconfirmation_counts: (u64, u64),
    /// The unconfirmed clients that were not yet silent at
    /// [`record_silent_clients`](crate::HandoffEndpoint::record_silent_clients).
    pub newly_silent_count: u64,
    /// The results for the latest process of each target.
    pub targets: BTreeMap<ServerId, TargetReport>,
    /// The same for every process, by the ID that
    /// [`set_peer_process`](crate::HandoffEndpoint::set_peer_process) has given it.
    pub processes: BTreeMap<u64, TargetReport>,
}

/// A confirmed connection. It is kept until the drain ends, because its target can still fail.
#[derive(Clone, Copy)]
struct Settled {
    target: Peer,
    moved_at: Instant,
    /// Whether the latest reconfirmation has asked its client.
    is_sampled: bool,
}

/// A returned connection, which stays on the source until its client answers or proves silent.
struct Test {
    target: ServerId,
    moved_at: Instant,
    start_time: Instant,
    /// Whether the result counts for or against the target.
    is_evidence: bool,
    /// As [`Watch::requires_full_size`].
    requires_full_size: bool,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    /// The targets that client packets are known to reach.
    pub reached_targets: Vec<ServerId>,
    /// Whether the next poll fills `initially_silent_keys`.
    pub is_silence_survey_due: bool,
    initially_silent_keys: FxHashSet<ConnectionKey>,
    is_drain_active: bool,
    reconfirmation_counts: (u64, u64),
    /// The evidence is about the process in `process_ids`.
    evidence: BTreeMap<ServerId, Evidence>,
    process_ids: BTreeMap<ServerId, u64>,
    /// The final results of the processes that have been replaced during the drain.
    replaced_processes: BTreeMap<u64, TargetReport>,
    watches: BTreeMap<HandoffId, Watch>,
    /// Numbers the watches. A link's key is for two processes, so the numbers need not be random.
    watch_count: u128,
    settled: FxHashMap<ConnectionKey, Settled>,
    /// The watch of each connection in [`State::Recalled`].
    recalled: FxHashMap<ConnectionKey, HandoffId>,
    tests: BTreeMap<ConnectionKey, Test>,
    test_at: Instant,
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

impl Confirmations {
    /// Starts a drain, or another round of the same one.
    pub fn start_drain(&mut self) {
        if !std::mem::replace(&mut self.is_drain_active, true) {
            self.settled.clear();
            self.replaced_processes.clear();
            for evidence in self.evidence.values_mut() {
                let mut fresh = Evidence::default();
                fresh.pending_count = evidence.pending_count;
                fresh.suspect_count = evidence.suspect_count;
                *evidence = fresh;
            }
        }
    }

    /// Connections without a result are still followed.
    pub fn end_drain(&mut self) {
        self.is_drain_active = false;
        let entries = self
            .watches
            .values_mut()
            .flat_map(|watch| &mut watch.entries);
        for (_, state) in entries.filter(|(_, state)| *state == State::Silent) {
            *state = State::Settled;
        }
        self.settled = FxHashMap::default();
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
        (self.settled).retain(|_, settled| settled.target.worker.server_id != target);
        self.tests.retain(|_, test| test.target != target);
        self.confirmed_members.retain(|(_, id)| *id != target);
        if let Some(evidence) = self.evidence.remove(&target) {
            (self.replaced_processes.entry(previous_id).or_default()).add(&evidence.report);
        }
    }

    /// Whether every connection has a result.
    pub fn is_empty(&self) -> bool {
        (self.evidence.values()).all(|it| it.pending_count + it.suspect_count == 0)
    }

    pub fn next_timeout(&self) -> Instant {
        let query_times = self.watches.values().map(|watch| watch.query_at);
        let test_time = (!self.tests.is_empty()).then_some(self.test_at);
        query_times.chain(test_time).min().unwrap_or(Instant::NEVER)
    }

    /// The connections that have moved apart from any drain, and have no result but are not overdue.
    pub fn count_pending_joins(&self) -> usize {
        let watches = self.watches.values().filter(|watch| watch.is_directed);
        let entries = watches.flat_map(|watch| &watch.entries);
        entries
            .filter(|(_, state)| *state == State::Pending)
            .count()
    }

    pub fn get_status(&self, arrivals: &Arrivals) -> ConfirmationStatus {
        let evidence = self.evidence.iter();
        let suspect_count: usize = evidence.clone().map(|(_, e)| e.suspect_count).sum();
        let pending_count: usize = evidence.clone().map(|(_, e)| e.pending_count).sum();
        let mut processes = self.replaced_processes.clone();
        for (target, evidence) in evidence.clone() {
            if let Some(&process_id) = self.process_ids.get(target) {
                (processes.entry(process_id).or_default()).add(&evidence.report);
            }
        }
        let entries = self.watches.values().flat_map(|watch| &watch.entries);
        let newly_silent = entries.filter(|(key, state)| {
            *state == State::Silent && !self.initially_silent_keys.contains(key)
        });
        ConfirmationStatus {
            processes,
            newly_silent_count: newly_silent.count() as u64,
            reconfirmation_counts: self.reconfirmation_counts,
            unsettled_count: pending_count + suspect_count,
            overdue_count: suspect_count - self.recalled.len() - self.tests.len(),
            recalled_count: self.recalled.len(),
            stranded_count: arrivals.stranded_keys.len(),
            targets: evidence.map(|(id, e)| (*id, e.report)).collect(),
        }
    }

    /// How many more connections may move to `target` now.
    pub fn get_allowance(&self, now: Instant, target: ServerId, worker_count: u8) -> usize {
        let initial = Evidence::default();
        (self.evidence.get(&target).unwrap_or(&initial)).get_allowance(now, worker_count)
    }

    /// Whether `target` should get the clients that answer fastest.
    pub fn is_unproven(&self, target: ServerId) -> bool {
        (self.evidence.get(&target)).is_none_or(|evidence| evidence.window_growth() == 0)
    }

    pub fn is_recalled(&self, key: ConnectionKey) -> bool {
        self.recalled.contains_key(&key)
    }

    pub fn is_recalling_from(&self, target: ServerId) -> bool {
        (self.recalled.values()).any(|id| self.watches[id].target.worker.server_id == target)
    }

    /// Starts to follow the connections of `entries`, which `target` has just activated. Unless
    /// `is_reported`, its release answers no query, and they are only counted.
    pub fn record_moves(
        &mut self,
        now: Instant,
        target: Peer,
        entries: &[OfferEntry],
        is_reported: bool,
        is_directed: bool,
    ) {
        // Each member of a group has its own path, and can leave the group at any time.
        let connections = entries.iter().flat_map(OfferEntry::list_connections);
        let keys: Vec<_> = connections.map(|(key, _)| key).collect();
        let evidence = self.evidence.entry(target.worker.server_id).or_default();
        let groups = entries.iter().filter(|entry| entry.members.is_some());
        evidence.report.group_count += groups.count() as u64;
        if !is_reported {
            evidence.report.unreported_count += keys.len() as u64;
            return;
        }
        evidence.pending_count += keys.len();
        let query_at = compute_query_time(now, select_interval(evidence));
        for keys in keys.chunks(MAX_QUERY_COUNT) {
            let watch = Watch::new(now, target, keys, State::Pending);
            self.watch_count += 1;
            let id = HandoffId(self.watch_count);
            self.watches.insert(
                id,
                Watch {
                    query_at,
                    is_join: !self.is_drain_active,
                    is_directed,
                    ..watch
                },
            );
        }
    }

    /// Notes that a connection with `idle_timeout` has been committed to `target`.
    pub fn record_idle_timeout(&mut self, target: ServerId, idle_timeout: Duration) {
        let report = &mut self.evidence.entry(target).or_default().report;
        report.min_idle_timeout =
            Some(idle_timeout.min(report.min_idle_timeout.unwrap_or(Duration::MAX)));
    }

    /// Notes that a client of another worker has confirmed `target`.
    pub fn trust_target(&mut self, target: ServerId, families: [bool; 2]) {
        let evidence = self.evidence.entry(target).or_default();
        evidence.confirmed_families = families;
        evidence.widen_window();
    }

    /// Asks for every overdue connection back.
    pub fn allow_returns(&mut self, now: Instant) {
        self.recall_watched(now, Reason::Silence, |_, state| state == State::Overdue);
    }

    /// Stops trusting `target`, and asks for every connection back. An earlier confirmation says
    /// nothing about the target now.
    pub fn reject_target(&mut self, now: Instant, target: ServerId) {
        let is_unsettled = |state| !matches!(state, State::Settled | State::Recalled(_));
        self.recall_watched(now, Reason::Rejection, |id, state| {
            id == target && is_unsettled(state)
        });
        self.watch_settled(now, target, usize::MAX, State::Recalled(Reason::Rejection));
        (self.evidence.entry(target).or_default()).close_window(now);
        self.confirmed_members.retain(|(_, id)| *id != target);
        self.retry_targets.retain(|_, (id, _)| *id != target);
        self.backoff_ends.clear();
    }

    /// Asks `target` for the latest `count` confirmed connections back.
    pub fn recall_latest(&mut self, now: Instant, target: ServerId, count: usize) {
        self.watch_settled(now, target, count, State::Recalled(Reason::Placement));
    }

    /// Has the latest confirmed clients of each target acknowledge another packet.
    pub fn reconfirm_clients(&mut self, now: Instant) {
        self.reconfirmation_counts = (0, 0);
        (self.settled.values_mut()).for_each(|settled| settled.is_sampled = false);
        (self.evidence.values_mut()).for_each(|evidence| evidence.sampled_count = 0);
        for target in Vec::from_iter(self.evidence.keys().copied()) {
            self.watch_settled(
                now,
                target,
                RECHECK_COUNT,
                State::Reconfirming { has_started: false },
            );
        }
    }

    fn survey_silent_clients(&mut self, host: &mut impl Host) {
        let mut keys = list_client_keys(host);
        keys.retain(|&key| {
            (host.poll_client_response(key)).is_some_and(|it| it.expected_delay == Duration::MAX)
        });
        self.initially_silent_keys = keys.into_iter().collect();
    }

    fn recall_watched(
        &mut self,
        now: Instant,
        reason: Reason,
        is_chosen: impl Fn(ServerId, State) -> bool,
    ) {
        for (&id, watch) in &mut self.watches {
            let server_id = watch.target.worker.server_id;
            let evidence = self.evidence.entry(server_id).or_default();
            for (key, state) in &mut watch.entries {
                if is_chosen(server_id, *state) {
                    change_state(evidence, state, State::Recalled(reason));
                    self.recalled.insert(*key, id);
                    (watch.query_at, watch.progress_at, watch.attempt_count) = (now, now, 0);
                }
            }
        }
    }

    /// Follows the latest `count` confirmed connections on `target` again, in `state`.
    fn watch_settled(&mut self, now: Instant, target: ServerId, count: usize, state: State) {
        let is_sample = matches!(state, State::Reconfirming { .. });
        let mut chosen: Vec<_> = (self.settled.iter())
            .filter(|(_, settled)| settled.target.worker.server_id == target)
            .filter(|(_, settled)| !(is_sample && settled.is_sampled))
            .map(|(key, settled)| (*key, *settled))
            .collect();
        chosen.sort_unstable_by_key(|(key, settled)| (std::cmp::Reverse(settled.moved_at), *key));
        chosen.truncate(count);
        chosen.sort_by_key(|(_, settled)| settled.target.worker);
        let evidence = self.evidence.entry(target).or_default();
        let groups = chosen.chunk_by(|(_, left), (_, right)| left.target == right.target);
        for group in groups.flat_map(|group| group.chunks(MAX_QUERY_COUNT)) {
            self.watch_count += 1;
            let id = HandoffId(self.watch_count);
            let keys: Vec<_> = group.iter().map(|(key, _)| *key).collect();
            let mut watch = Watch::new(now, group[0].1.target, &keys, State::Settled);
            for (key, entry_state) in &mut watch.entries {
                self.settled.remove(key);
                evidence.report.confirmed_count -= 1;
                change_state(evidence, entry_state, state);
                if matches!(state, State::Recalled(_)) {
                    self.recalled.insert(*key, id);
                }
            }
            self.watches.insert(id, watch);
        }
    }

    /// Notes that `target` has returned the connection or group of `entry`. Returns whether its IDs
    /// may route to a worker that gets no client packets.
    pub fn record_return(&mut self, now: Instant, target: ServerId, entry: &OfferEntry) -> bool {
        let report = &mut self.evidence.entry(target).or_default().report;
        report.group_count = (report.group_count).saturating_sub(entry.members.is_some().into());
        let (mut is_under_test, mut was_overdue) = (false, false);
        for (key, _) in entry.list_connections() {
            self.record_connection_return(now, key);
            is_under_test |= self.is_under_test(key);
            was_overdue |= self.tests.get(&key).is_some_and(|test| test.is_evidence);
        }
        if was_overdue && entry.members.is_some() && self.is_drain_active {
            self.retry_targets.insert(entry.key, (target, None));
        }
        is_under_test && !self.reached_targets.contains(&target)
    }

    fn record_connection_return(&mut self, now: Instant, key: ConnectionKey) {
        if let Some(settled) = self.settled.remove(&key) {
            let target = settled.target.worker.server_id;
            self.evidence
                .entry(target)
                .or_default()
                .report
                .confirmed_count -= 1;
            self.confirmed_members.insert((key, target));
        }
        // The rest of a group can come back before it has a result.
        let has_key = |watch: &Watch| watch.find_unsettled(key).is_some();
        let id = (self.recalled.remove(&key))
            .or_else(|| Some(*self.watches.iter().find(|(_, watch)| has_key(watch))?.0));
        let Some(watch) = id.and_then(|id| self.watches.get_mut(&id)) else {
            return;
        };
        let target = watch.target.worker.server_id;
        let evidence = self.evidence.entry(target).or_default();
        let index = watch.find_unsettled(key).expect("the watch has the key");
        let state = &mut watch.entries[index].1;
        let is_evidence = matches!(*state, State::Recalled(Reason::Silence) | State::Overdue);
        // A failed target's probe timeouts would make the client seem silent to the next one.
        let needs_test = is_evidence || *state == State::Recalled(Reason::Rejection);
        change_state(evidence, state, State::Settled);
        (evidence.returned_at, watch.attempt_count) = (now, 0);
        if needs_test && let Entry::Vacant(entry) = self.tests.entry(key) {
            entry.insert(Test {
                target,
                moved_at: watch.moved_at,
                start_time: now,
                is_evidence,
                requires_full_size: watch.requires_full_size,
            });
            evidence.suspect_count += 1;
            self.test_at = now;
        }
    }

    /// Whether `key` has come back, and must stay until its client answers or proves silent.
    pub fn is_under_test(&self, key: ConnectionKey) -> bool {
        self.tests.contains_key(&key)
    }

    /// The only target for the group `key`, which could move now.
    pub fn poll_retry_target(&mut self, now: Instant, key: ConnectionKey) -> Option<ServerId> {
        let (target, start_time) = self.retry_targets.get_mut(&key)?;
        (now < *start_time.get_or_insert(now) + RETRY_TARGET_TIMEOUT).then_some(*target)
    }

    pub fn must_avoid(&self, key: ConnectionKey, target: ServerId) -> bool {
        self.backoff_ends.contains_key(&(key, target))
    }

    /// Whether any connection is under test, or must avoid a target.
    pub fn has_tests(&self) -> bool {
        !self.tests.is_empty() || !self.backoff_ends.is_empty()
    }

    pub fn handle_report(&mut self, now: Instant, report: Exchange<'_>) {
        let Some(watch) = self.watches.get_mut(&report.id) else {
            return;
        };
        let (target, moved_at) = (watch.target, watch.moved_at);
        let evidence = self.evidence.entry(target.worker.server_id).or_default();
        watch.unanswered_count = 0;
        watch.requires_full_size = is_full_size_required(report.body);
        let mut entries_by_worker = BTreeMap::<_, Vec<_>>::new();
        let mut ended_sample_count = 0;
        // A confirmation changes the verdict of the other clients.
        let mut observations: Vec<_> = watch
            .entries
            .iter_mut()
            .zip(decode_report(report.body))
            .collect();
        observations.sort_by_key(|(_, observation)| !observation.is_confirmed());
        for ((key, state), observation) in observations {
            let was_confirmed = (self.confirmed_members).contains(&(*key, target.worker.server_id));
            let (mut next, is_confirmed) = match (observation, *state) {
                (_, State::Settled) | (Observation::Suspended, _) => continue,
                (Observation::OnWorker(index), _) => {
                    let entry = (*key, std::mem::replace(state, State::Settled));
                    entries_by_worker.entry(index).or_default().push(entry);
                    continue;
                }
                (Observation::Running(response), State::Rechecked) if !response.is_confirmed => {
                    (State::Overdue, false)
                }
                (Observation::Running(response), State::Reconfirming { has_started })
                    if response.is_confirmed =>
                {
                    evidence.sampled_count += usize::from(!has_started);
                    self.reconfirmation_counts.0 += 1;
                    (State::Settled, true)
                }
                (Observation::Running(response), State::Reconfirming { has_started }) => {
                    evidence.sampled_count += usize::from(!has_started);
                    let has_timeouts = response.elapsed_timeout_count >= TEST_TIMEOUT_COUNT;
                    let timeout = match has_timeouts {
                        true => RECONFIRMATION_TIMEOUT,
                        false => MAX_WAIT,
                    };
                    if now - moved_at < timeout {
                        (State::Reconfirming { has_started: true }, false)
                    } else {
                        self.reconfirmation_counts.1 += 1;
                        (State::Settled, true)
                    }
                }
                (_, State::Reconfirming { has_started }) => {
                    evidence.sampled_count =
                        evidence.sampled_count.saturating_sub(has_started.into());
                    ended_sample_count += 1;
                    (State::Settled, true)
                }
                (_, State::Rechecked) => (State::Settled, true),
                (Observation::Running(response), _) if response.is_closed_by_server => {
                    // A join leaves input unread, which can make any node close the connection.
                    if *state != State::Silent && !watch.is_directed {
                        evidence.record_close(now);
                    }
                    (State::Settled, false)
                }
                (Observation::ClosedAfterInput(client_hash), state) => {
                    if state != State::Silent {
                        evidence.record_close_after_input(client_hash);
                    }
                    (State::Settled, false)
                }
                (Observation::Absent, _) => {
                    evidence.record_no_result();
                    (State::Settled, false)
                }
                (_, State::Recalled(Reason::Rejection | Reason::Placement)) => continue,
                // A late confirmation does not reopen a target that has been rejected since.
                (Observation::Running(response), State::Recalled(_)) if response.is_confirmed => {
                    (State::Settled, true)
                }
                (Observation::Running(response), _) if response.is_confirmed => {
                    evidence.record_confirmation(moved_at, response.is_ipv6);
                    (State::Settled, true)
                }
                (Observation::Running(response), State::Pending)
                    if response.was_silent || self.silent_keys.contains_key(key) =>
                {
                    evidence.record_no_result();
                    (State::Silent, false)
                }
                _ if evidence.has_unread_answers => continue,
                (_, State::Pending) if watch.is_join && now - moved_at < MIN_JOIN_WAIT => continue,
                (Observation::Running(response), State::Pending) => {
                    match evidence.classify_client(now, moved_at, &response) {
                        State::Overdue
                            if was_confirmed && evidence.is_proven(moved_at, response.is_ipv6) =>
                        {
                            (State::Silent, false)
                        }
                        state => (state, false),
                    }
                }
                (Observation::Running(response), State::Silent)
                    if response.is_sending
                        && !was_confirmed
                        && !evidence.is_widely_confirmed()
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
                next = State::Settled;
            }
            let is_sampled = matches!(state, State::Reconfirming { .. });
            change_state(evidence, state, next);
            self.recalled.remove(key);
            evidence.report.confirmed_count += u64::from(is_confirmed);
            if is_confirmed && self.is_drain_active {
                self.settled.insert(
                    *key,
                    Settled {
                        target,
                        moved_at,
                        is_sampled,
                    },
                );
            }
        }
        let is_sample_short = ended_sample_count > 0 && evidence.sampled_count < RECHECK_COUNT;
        // A target that answers, but never returns a connection, also has to time out.
        if !watch.has_recalled_entry() {
            (watch.progress_at, watch.attempt_count) = (now, 0);
        }
        for (index, entries) in entries_by_worker {
            let mut watch = Watch::new(now, target, &[], State::Settled);
            self.watch_count += 1;
            let id = HandoffId(self.watch_count);
            for (key, _) in &entries {
                self.recalled
                    .entry(*key)
                    .and_modify(|watch_id| *watch_id = id);
            }
            (watch.target.worker.index, watch.entries) = (index, entries);
            watch.query_at = now + SHORT_INTERVAL;
            self.watches.insert(id, Watch { moved_at, ..watch });
        }
        // Doubling finds a few open connections among thousands of closed ones in a few round trips.
        if is_sample_short {
            let state = State::Reconfirming { has_started: false };
            self.watch_settled(now, target.worker.server_id, 2 * ended_sample_count, state);
        }
    }

    pub fn abandon_targets(&mut self, is_dead: impl Fn(ServerId) -> bool) {
        let is_abandoned = |_: &_, watch: &mut Watch| is_dead(watch.target.worker.server_id);
        for (_, watch) in self.watches.extract_if(.., is_abandoned) {
            watch.abandon(&mut self.evidence, &mut self.recalled);
        }
    }

    /// Sends the queries that are due, and checks the returned clients.
    pub fn poll<H: Host>(&mut self, context: &mut Context<'_, H>) {
        let now = context.now;
        if std::mem::take(&mut self.is_silence_survey_due) {
            self.survey_silent_clients(context.host);
        }
        self.backoff_ends.retain(|_, end| *end > now);
        let input_delay = context.shared.capacity.get_input_delay(now);
        for evidence in self.evidence.values_mut() {
            evidence.record_input_delay(input_delay, context.shared.capacity.needs_reserve);
        }
        let has_ended = |_: &_, watch: &mut Watch| {
            // A target returns thousands of connections one batch after another.
            let returned_at = self.evidence[&watch.target.worker.server_id].returned_at;
            let waited_for = now - watch.progress_at.max(returned_at);
            watch.entries.iter().all(|entry| entry.1 == State::Settled)
                || watch.attempt_count >= MIN_ATTEMPT_COUNT
                    && waited_for >= context.shared.config.refusal_timeout
        };
        for (_, watch) in self.watches.extract_if(.., has_ended).collect::<Vec<_>>() {
            watch.abandon(&mut self.evidence, &mut self.recalled);
        }
        for (&id, watch) in &mut self.watches {
            if now >= watch.query_at {
                let evidence = &self.evidence[&watch.target.worker.server_id];
                let interval = match watch.has_recalled_entry() {
                    true => RECALL_INTERVAL,
                    false => select_interval(evidence),
                };
                // Slow clients and silent targets get fewer queries.
                let backoff = ((now - watch.moved_at) / 8).min(LONG_INTERVAL);
                let retry_interval = interval * (1 << watch.unanswered_count.min(5));
                let interval = retry_interval
                    .min(MAX_RETRY_INTERVAL)
                    .max(interval.max(backoff));
                watch.query_at = compute_query_time(now, interval);
                watch.send_query(context, id);
            }
        }
        if now < self.test_at || self.tests.is_empty() {
            return;
        }
        self.test_at = now + SHORT_INTERVAL;
        let mut tests = std::mem::take(&mut self.tests);
        tests.retain(|key, test| !self.poll_test(context, *key, test));
        self.tests = tests;
    }

    /// Returns whether the test has a result.
    fn poll_test<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        test: &Test,
    ) -> bool {
        let evidence = self.evidence.entry(test.target).or_default();
        let (now, mut needs_recheck) = (context.now, false);
        let duration = now - test.start_time;
        let observation = observe_connection(context.host, key);
        if observation.is_confirmed() {
            self.silent_keys.remove(&key);
        }
        match observation {
            Observation::Running(response) if response.is_confirmed && !test.is_evidence => {}
            // The client was only slow. No RTT sample spans a handoff, so it would be overdue again.
            Observation::Running(response)
                if match test.requires_full_size {
                    // That packet may be one of this worker's own, from before the handoff.
                    true => {
                        response.is_previous_full_size_confirmed
                            && (response.is_previous_owner_confirmed || evidence.is_confirmed)
                    }
                    false => response.is_previous_owner_confirmed,
                } =>
            {
                evidence.report.late_count += 1;
                if evidence.is_widely_confirmed() {
                    self.silent_keys.insert(key, false);
                }
                evidence.record_confirmation(test.moved_at, response.is_ipv6);
            }
            Observation::Running(response) if response.is_confirmed => {
                let count = self.failure_counts.entry((key, test.target)).or_default();
                needs_recheck =
                    evidence.record_failure(now, test.moved_at, response.is_ipv6, *count > 0);
                if let Some(exponent) = count.checked_sub(1) {
                    if let Some(group) = context.host.find_group(key) {
                        self.retry_targets.remove(&group);
                    }
                    (self.backoff_ends).insert(
                        (key, test.target),
                        now + MIN_BACKOFF * (1 << exponent.min(4)),
                    );
                }
                *count += 1;
            }
            Observation::Running(response)
                if (response.elapsed_timeout_count < TEST_TIMEOUT_COUNT
                    || duration < MIN_TEST_DURATION)
                    && duration < evidence.get_max_wait() =>
            {
                return false;
            }
            // Its answer may be among the packets that this worker has not read.
            Observation::Running(_)
                if context.shared.capacity.is_far_behind(now) && !evidence.has_unread_answers =>
            {
                return false;
            }
            Observation::Running(response) => {
                let may_repeat = !response.is_sending && !self.silent_keys.contains_key(&key);
                self.silent_keys.insert(key, may_repeat);
                evidence.record_silence();
            }
            _ => {}
        }
        evidence.suspect_count -= 1;
        if needs_recheck {
            self.watch_settled(now, test.target, RECHECK_COUNT, State::Rechecked);
        }
        true
    }
}

/// The keys of the running connections, with its members in place of each group.
fn list_client_keys(host: &mut impl Host) -> Vec<ConnectionKey> {
    let (mut keys, mut client_keys) = (Vec::new(), Vec::new());
    host.list_connections(&mut keys);
    for key in keys {
        match host.list_members(key) {
            Some(members) => client_keys.extend(members.into_iter().map(|(member, _)| member)),
            None => client_keys.push(key),
        }
    }
    client_keys
}

/// Queries that are due together share a datagram, and a wake-up on each side.
fn compute_query_time(now: Instant, interval: Duration) -> Instant {
    match interval < LONG_INTERVAL {
        true => now + interval,
        false => (now + interval).round_up(SHORT_INTERVAL),
    }
}

fn select_interval(evidence: &Evidence) -> Duration {
    match evidence.window_growth() < OPEN_WINDOW_GROWTH {
        _ if evidence.has_unread_answers => UNREAD_ANSWER_INTERVAL,
        true => SHORT_INTERVAL,
        false => LONG_INTERVAL,
    }
}
