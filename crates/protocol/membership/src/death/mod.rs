//! Proofs of death, and the survivor query that finds which connections have ended with a crashed node.
//!
//! A process is dead when a later one holds its site address, or when an operator declares it dead.
//! The later process draws that conclusion itself: it cannot have heard of its own successor, so a
//! delayed message proves nothing false. One node then coordinates a [`SurvivorQuery`], and sends every
//! member the result. Its cost is a few messages for each member, whatever the number of connections.

mod admin_messages;
mod agreement;
mod coordinator;
mod declaration;
mod delivery;
mod departures;
mod drained;
mod message;
mod process_table;
mod propagation;
mod query;
mod registry;
mod silent_routers;
mod subject;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use quic_handoff_routing::{DeathTable, Endpoint, Incarnation, QueryResult, Role, SurvivorReport};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, ServerId};

use coordinator::Coordinator;
pub use departures::Departure;
use message::{Kind, Message};
use process_table::{Process, ProcessTable};
use propagation::iter_listed_processes;
pub use query::{QueryProgress, SurvivorQuery};
use subject::{QueryRecord, QuerySubject, ReportRequest, select_coordinator};

use super::peer::Peer;
use super::{MemberInfo, Membership, TICK};

/// How long a crash's connections are reset: ten minutes, which exceeds common idle timeouts.
const CRASH_LIFETIME_TICKS: u32 = 6_000;
/// An unanswered message is repeated at each of this many ticks, and then at one of this many.
const FAST_REPEAT_TICKS: u32 = 10;

type Peers = BTreeMap<SocketAddr, Peer>;
/// Messages, each with its recipients.
type Outbox = Vec<(Vec<Endpoint>, Message)>;

#[derive(Default)]
pub(super) struct Deaths {
    /// Whether the local process never joins, and only proves its predecessors dead.
    pub is_reporter: bool,
    process_table: ProcessTable,
    reported_routers: silent_routers::ReportedRouters,
    queries: BTreeMap<Incarnation, QueryRecord>,
    /// The processes whose successors were told of them since the latest tick.
    notified_predecessors: Vec<Incarnation>,
    /// The site addresses at which a peer may be the successor of an active process.
    pub contested_addresses: BTreeSet<SocketAddr>,
    registry_link: registry::RegistryLink,
    has_silent_interim_node: bool,
    /// Whether unresolved IDs were reported since the latest tick.
    has_reported_ids: bool,
    /// The local state version at which the drained processes were last passed on.
    passed_version: u32,
    outbox: Outbox,
    admin_inbox: Vec<(Endpoint, Vec<u8>)>,
    has_work: bool,
    has_report_request_change: bool,
    last_tick: u64,
    is_table_stale: bool,
    table: Arc<DeathTable>,
}

impl Membership {
    /// The processes that are proven dead, as of the latest [`poll_table`](Self::poll_table).
    pub fn deaths(&self) -> &Arc<DeathTable> {
        &self.deaths.table
    }

    /// Whether an operator has declared the local process dead. It must then stop.
    pub fn is_declared_dead(&self) -> bool {
        (self
            .deaths
            .process_table
            .get(self.local.endpoint.incarnation))
        .is_some_and(|local| local.is_dead)
    }

    /// Keeps the local member from joining. By holding the site address, it still proves the earlier
    /// processes of that address dead.
    pub fn become_reporter(&mut self) {
        self.deaths.is_reporter = true;
    }

    /// The earlier processes of the local site address that are proven dead.
    pub fn list_predecessors(&self) -> Vec<Incarnation> {
        let address = self.local.endpoint.site_address;
        let dead = self
            .deaths
            .process_table
            .iter()
            .filter(|process| process.is_dead);
        let predecessors = dead.filter(|process| process.endpoint.site_address == address);
        predecessors.map(Process::incarnation).collect()
    }

    /// How many nodes are silent, and neither drained nor proven dead. Each would delay a query.
    pub fn count_silent_nodes(&self) -> usize {
        self.list_silent_nodes().len()
    }

    fn is_silent(&self, process: &Process) -> bool {
        process.is_active()
            && process.incarnation() != self.local.endpoint.incarnation
            && !is_answering(&self.peers, &process.endpoint)
    }

    /// Whether a node is silent, or a query is unfinished.
    pub(super) fn may_await_query_result(&self) -> bool {
        let mut queries = self.deaths.queries.values();
        queries.any(|record| record.result.is_none()) || self.count_silent_nodes() > 0
    }

    /// Whether the local node's interim node was silent at the latest tick, and neither drained nor
    /// proven dead.
    pub fn has_silent_interim_node(&self) -> bool {
        self.deaths.has_silent_interim_node
    }

    /// Only the local machine can prove its interim node dead.
    fn detect_silent_interim_node(&mut self) {
        let interim_id = self.local.role.server_id().and_then(ServerId::to_interim);
        let is_silent = |it: &Process| Some(it.server_id) == interim_id && self.is_silent(it);
        let has_silent_interim_node = self.deaths.process_table.iter().any(is_silent);
        self.deaths.has_silent_interim_node = has_silent_interim_node;
    }

    /// The dead processes that the workers must report on, whenever a new report is needed or the
    /// list shrinks. Pass reports that are made after this call to
    /// [`answer_report_request`](Self::answer_report_request).
    pub fn poll_report_requests(&mut self) -> Option<Vec<(ServerId, Incarnation)>> {
        std::mem::take(&mut self.deaths.has_report_request_change).then(|| {
            let queries = self.deaths.queries.values_mut();
            let subjects = queries
                .filter(|it| !it.report_requests.is_empty())
                .map(|record| {
                    (record.report_requests.values_mut())
                        .for_each(|report_request| report_request.is_dispatched = true);
                    let process = record.subject.process;
                    (process.server_id, process.incarnation())
                });
            subjects.collect()
        })
    }

    /// The dead processes for which [`answer_report_request`](Self::answer_report_request) is due.
    pub fn list_open_report_requests(&self) -> Vec<Incarnation> {
        let queries = self.deaths.queries.iter();
        let open = queries
            .filter(|(_, record)| record.report_requests.values().any(|it| it.is_dispatched));
        open.map(|(_, record)| record.subject.process.incarnation())
            .collect()
    }

    /// Sends the local node's report about `subject` to the coordinators that have asked for it.
    pub fn answer_report_request(
        &mut self,
        now: Instant,
        subject: Incarnation,
        report: &SurvivorReport,
    ) {
        self.observe_members(now);
        let mut due = Vec::new();
        for record in self.deaths.queries.values_mut() {
            if record.subject.process.incarnation() == subject {
                let report_requests = record
                    .report_requests
                    .extract_if(.., |_, it| it.is_dispatched);
                due.extend(
                    report_requests.map(|(_, report_request)| (record.subject.id, report_request)),
                );
            }
        }
        for (id, report_request) in due {
            self.deaths
                .send_report(now, id, &report_request, report, &self.peers);
        }
        (self.deaths.has_work, self.deaths.has_report_request_change) = (true, true);
    }

    /// Whether `info` is from a dead process, which is then told so.
    pub(super) fn reject_dead_sender(&mut self, now: Instant, info: &MemberInfo) -> bool {
        let sender = self.deaths.process_table.get(info.endpoint.incarnation);
        let Some(&sender) = sender.filter(|sender| sender.is_dead) else {
            return false;
        };
        let notice = Message::new(Kind::Notice, Incarnation::UNKNOWN, &[sender], now);
        self.deaths.outbox.push((vec![sender.endpoint], notice));
        self.deaths.has_work = true;
        true
    }

    /// Does the work that is due. It runs before each table is built.
    pub(super) fn advance_deaths(&mut self, now: Instant) {
        let mut is_tick =
            std::mem::replace(&mut self.deaths.last_tick, self.tick_count) != self.tick_count;
        if is_tick {
            self.deaths.advance_tick(now);
            self.record_unanswering_processes(now);
            self.detect_silent_interim_node();
            self.spread_silent_processes(now);
            self.spread_silent_routers();
        }
        if self.is_table_stale {
            self.observe_members(now);
        }
        self.advance_registry(now, is_tick);
        if is_tick || self.is_table_stale {
            self.notify_successors(now);
            self.spread_dead_processes(now, is_tick);
            self.pass_on_drained_processes(now);
            self.deaths.has_work = true;
        }
        while std::mem::take(&mut self.deaths.has_work) {
            self.advance_queries(now, std::mem::take(&mut is_tick));
            self.send_death_messages(now);
        }
        if std::mem::take(&mut self.deaths.is_table_stale) || self.deaths.has_unlisted_issuer() {
            self.deaths.table = Arc::new(self.deaths.build_table(now, &self.local.endpoint));
            self.is_table_stale = true;
        }
    }

    fn handle_death_message(&mut self, now: Instant, message: Message) -> Option<()> {
        let (sender, subject) = (message.decode_sender()?, Incarnation(message.subject));
        let (mut processes, survivors) =
            (message.decode_processes(now)?, message.decode_survivors()?);
        let kind = Kind::try_from(message.kind).ok()?;
        if kind == Kind::Report && Mutation::IgnoreUnknownProcesses.is_active() {
            processes.clear();
        }
        for process in &mut processes {
            *process = self.merge_process(now, *process);
        }
        self.record_silent_routers(&message.silent_routers);
        let deaths = &mut self.deaths;
        deaths.has_work = true;
        if kind == Kind::Predecessors {
            let notice = Message::new(Kind::Notice, subject, &processes, now);
            deaths.outbox.push((vec![sender], notice));
        }
        for (worker, serial) in message.decode_unresolved_ids() {
            deaths.start_query_of_issuer(worker, serial);
        }
        if let (Kind::Notice | Kind::ReportRequest | Kind::Result, &[process]) =
            (kind, &processes[..])
            && subject != Incarnation::UNKNOWN
        {
            let (id, id_limit) = (subject, message.id_limit);
            let create_record = || {
                QueryRecord::new(QuerySubject {
                    id,
                    process,
                    id_limit,
                })
            };
            deaths.queries.entry(id).or_insert_with(create_record);
        }
        let Some(record) = deaths.queries.get_mut(&subject) else {
            return Some(());
        };
        match (kind, &mut record.coordinator) {
            (Kind::ReportRequest, _) => {
                let report_request = ReportRequest {
                    coordinator: sender,
                    round: message.round,
                    active: message.active,
                    is_dispatched: false,
                };
                if self.local.role == Role::Router {
                    self.observe_members(now);
                    (self.deaths).send_report(
                        now,
                        subject,
                        &report_request,
                        &SurvivorReport::default(),
                        &self.peers,
                    );
                } else {
                    deaths.has_report_request_change |=
                        record.record_report_request(report_request);
                }
            }
            (Kind::Report, Some(coordinator)) => {
                let version = message.version;
                let report = SurvivorReport { version, survivors };
                (coordinator.query).record_report(message.round, sender.incarnation, &report);
            }
            (Kind::Result, _) => {
                if record.result.is_none() {
                    (record.result, deaths.is_table_stale) = (Some(Arc::new(survivors)), true);
                }
                record.age_ticks = record
                    .age_ticks
                    .max(message.age_ticks.min(CRASH_LIFETIME_TICKS));
                record.record_result_ack(sender.incarnation);
                let ack = Message::new(Kind::ResultAck, subject, &[], now);
                deaths.outbox.push((vec![sender], ack));
            }
            (Kind::Notice, _) => {
                if let Some(result) = record.build_result(now) {
                    deaths.outbox.push((vec![sender], result));
                }
            }
            (Kind::ResultAck, _) => record.record_result_ack(sender.incarnation),
            _ => {}
        }
        Some(())
    }

    /// Adds `process` to the process table, and returns what is now known about it.
    fn merge_process(&mut self, now: Instant, mut process: Process) -> Process {
        let (local, endpoint) = (&self.local.endpoint, process.endpoint);
        process.is_dead |= endpoint.site_address == local.site_address
            && endpoint.incarnation != local.incarnation;
        let deaths = &mut self.deaths;
        deaths.contested_addresses.insert(endpoint.site_address);
        if let Some(dead) = deaths.process_table.merge(now, process) {
            tracing::info!(node = %dead.server_id, incarnation = %dead.incarnation(), "a process is proven dead");
            (deaths.has_work, deaths.is_table_stale) = (true, true);
            if !dead.is_drained && dead.compute_proof_age(now) < TICK * CRASH_LIFETIME_TICKS {
                deaths.queries.insert(
                    dead.incarnation(),
                    QueryRecord::new(QuerySubject::new_crashed(dead)),
                );
            }
            (self.peers).retain(|_, peer| peer.info.endpoint.incarnation != endpoint.incarnation);
        }
        *deaths
            .process_table
            .get(endpoint.incarnation)
            .unwrap_or(&process)
    }

    fn observe_members(&mut self, now: Instant) {
        let process_table = &self.deaths.process_table;
        let recorded_peers = self.peers.values_mut().filter(|peer| {
            !peer.awaits_listing() || process_table.get(peer.info.endpoint.incarnation).is_some()
        });
        let changed_peers = recorded_peers.filter_map(|peer| {
            let version = peer.state_version;
            (std::mem::replace(&mut peer.recorded_version, version) != version)
                .then_some((&peer.info, version))
        });
        let members = changed_peers.chain([(&self.local, self.state_version)]);
        let processes: Vec<_> = members
            .filter_map(|(info, state_version)| Process::from_member(now, info, state_version))
            .collect();
        for process in processes {
            self.deaths.process_table.merge(now, process);
        }
    }

    /// Tells each process that has another's address about that one.
    fn notify_successors(&mut self, now: Instant) {
        let deaths = &mut self.deaths;
        let addresses = std::mem::take(&mut deaths.contested_addresses);
        if addresses.is_empty() {
            return;
        }
        for &process in deaths
            .process_table
            .iter()
            .filter(|process| process.is_active())
        {
            let address = process.endpoint.site_address;
            let peer = addresses.get(&address).and_then(|it| self.peers.get(it));
            let Some(peer) =
                peer.filter(|it| it.info.endpoint.incarnation != process.incarnation())
            else {
                continue;
            };
            deaths.contested_addresses.insert(address);
            if peer.is_heard()
                && !deaths
                    .notified_predecessors
                    .contains(&process.incarnation())
            {
                deaths.notified_predecessors.push(process.incarnation());
                let message =
                    Message::new(Kind::Predecessors, Incarnation::UNKNOWN, &[process], now);
                deaths.outbox.push((vec![peer.info.endpoint], message));
            }
        }
    }

    fn advance_queries(&mut self, now: Instant, is_tick: bool) {
        let Deaths {
            process_table,
            queries,
            outbox,
            is_table_stale,
            registry_link,
            ..
        } = &mut self.deaths;
        let (local, peers) = (self.local.endpoint, &self.peers);
        for record in queries.values_mut() {
            let subject = record.subject;
            // A member that has missed a drain takes the restart for a crash.
            if record.result.is_none()
                && process_table
                    .get(subject.id)
                    .is_some_and(|it| it.is_drained)
            {
                continue;
            }
            if record.result.is_none()
                && record.coordinator.is_none()
                && let Some(node) = select_coordinator(record, &local, process_table, peers)
            {
                if node.incarnation == local.incarnation {
                    record.coordinator = Some(Coordinator::new(subject));
                } else if record.needs_to_inform(node.incarnation, is_tick) {
                    let notice = subject.build_message(Kind::Notice, now);
                    outbox.push((vec![node], notice));
                }
            }
            if record.result.is_none()
                && !registry_link.has_unheard_process()
                && let Some(coordinator) = &mut record.coordinator
            {
                record.result =
                    coordinator.advance_query((now, is_tick), process_table, peers, outbox);
                if record.result.is_some() {
                    tracing::info!(node = %subject.process.server_id, "every node has reported; the node's ended connections are reset");
                    *is_table_stale = true;
                }
            }
            outbox.extend(record.distribute_result((now, is_tick), peers));
        }
    }
}

impl Deaths {
    /// The crashed processes that have a result.
    fn iter_crashes(&self) -> impl Iterator<Item = &QueryRecord> {
        (self.queries.values()).filter(|it| it.result.is_some() && it.subject.id_limit.is_none())
    }

    /// Whether the table lacks a process whose IDs could be taken for those of a result's subject.
    fn has_unlisted_issuer(&self) -> bool {
        (self.table.count_issuers())
            .is_some_and(|count| count != self.process_table.count_processes())
    }

    fn advance_tick(&mut self, now: Instant) {
        self.notified_predecessors.clear();
        self.has_reported_ids = false;
        if self.last_tick.is_multiple_of(CRASH_LIFETIME_TICKS.into()) {
            self.process_table.remove_expired(now);
            self.is_table_stale |= !self.table.list_dead().is_empty();
        }
        self.queries.retain(|_, record| {
            record.age_ticks += 1;
            let is_expired = record.age_ticks >= CRASH_LIFETIME_TICKS;
            self.has_report_request_change |= is_expired;
            self.is_table_stale |= is_expired;
            !is_expired
        });
    }

    fn send_report(
        &mut self,
        now: Instant,
        subject: Incarnation,
        report_request: &ReportRequest,
        report: &SurvivorReport,
        peers: &Peers,
    ) {
        let is_listed = |it: &Process| {
            report_request
                .active
                .binary_search(&it.incarnation().0)
                .is_ok()
        };
        let disputed = self.process_table.iter().filter(|it| {
            it.is_active() != is_listed(it) || it.is_drained && it.incarnation() == subject
        });
        let unlisted = (peers.values().filter(|peer| peer.awaits_listing()))
            .filter_map(|peer| Process::from_member(now, &peer.info, peer.state_version));
        let unrecorded = (iter_listed_processes(peers).map(|(_, process)| process))
            .chain(unlisted)
            .filter(|it| !is_listed(it) && self.process_table.get(it.incarnation()).is_none());
        let disputed: Vec<_> = disputed.copied().chain(unrecorded).collect();
        let message = Message {
            round: report_request.round,
            version: report.version,
            ..Message::new(Kind::Report, subject, &disputed, now).with_survivors(&report.survivors)
        };
        self.outbox
            .push((vec![report_request.coordinator], message));
    }

    fn build_table(&self, now: Instant, local: &Endpoint) -> DeathTable {
        let results: Vec<_> = (self.queries.values())
            .filter_map(|record| {
                Some(QueryResult {
                    query_id: record.subject.id,
                    process: record.subject.process.incarnation(),
                    id_limit: record.subject.id_limit,
                    survivors: record.result.clone()?,
                })
            })
            .collect();
        let issuers: Vec<_> = (self.process_table.iter().filter(|_| !results.is_empty()))
            .map(|it| (it.server_id, it.incarnation(), it.compute_age(now)))
            .collect();

        let dead = self.process_table.iter().filter(|process| process.is_dead);
        let predecessor = (self.iter_crashes().map(|record| record.subject.process))
            .filter(|process| process.endpoint.site_address == local.site_address)
            .min_by_key(|process| process.compute_age(now));
        DeathTable::new(
            dead.map(Process::incarnation).collect(),
            results,
            predecessor.map(|process| process.incarnation()),
            issuers,
        )
    }
}

fn is_heard(peers: &Peers, endpoint: &Endpoint) -> bool {
    (peers.get(&endpoint.site_address)).is_some_and(|peer| {
        peer.info.endpoint.incarnation == endpoint.incarnation && peer.is_heard()
    })
}

/// Whether the process is heard, or another member confirms it and relays its messages.
fn is_answering(peers: &Peers, endpoint: &Endpoint) -> bool {
    (peers.get(&endpoint.site_address)).is_some_and(|peer| {
        peer.info.endpoint.incarnation == endpoint.incarnation
            && (peer.is_heard() || peer.is_confirmed())
    })
}

fn is_repeat_due(elapsed_ticks: u32) -> bool {
    elapsed_ticks < FAST_REPEAT_TICKS || elapsed_ticks.is_multiple_of(FAST_REPEAT_TICKS)
}
