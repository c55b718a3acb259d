//! An owner: it writes the log, and keeps one healthy standby eligible.
//!
//! A standby that is late loses its eligibility by the witness's vote, and regains it without a new copy
//! if it catches up. A standby that must go stays eligible until its successor has a whole copy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_peer::{Peer, Priority, RetryTimer, StreamAck};
use quic_handoff_routing::{Endpoint, Incarnation, MemberTable};
use quic_handoff_types::{Instant, SecretBytes, WorkerId, timing};

use crate::context::{Context, HandoffEvent, Host, Partners};
use crate::control::{Address, ControlMessage, Verdict, VoteRequest};
use crate::handoffs::HandoffGate;
use crate::item::{Item, ItemHeader, Notice, Start, build_stream_id, set_item_length};
use crate::lease::{compute_lease_duration, compute_lease_end};
use crate::log_sender::LogSender;
use crate::machine::{Contender, OwnerMachine, ReplicaId, WorkerProcess};
use crate::timing::{
    HALF_LIFE, HEARTBEAT_INTERVAL, ISOLATION_TIMEOUT, LOSER_TIMEOUT, MAX_LAG, MIN_OWNER_TIMEOUT,
    MIN_STANDBY_TIMEOUT, PeakSilence,
};

/// The least time between two entries. It trades the added delay against the cost of each entry.
const ENTRY_INTERVAL: Duration = Duration::from_micros(500);
/// Whole connections are written only while fewer bytes than this are unacknowledged, so that changes
/// never queue behind many of them.
const MAX_ENROLLMENT_BACKLOG: usize = 96 << 10;
const MAX_ENROLLMENT_BYTES_PER_ENTRY: usize = 32 << 10;
/// A replica that is not eligible is removed after this much more silence than makes it late.
const REMOVAL_DELAY: Duration = timing::HEARTBEAT_INTERVAL;
/// The room in which entries of the usual size are built without a reallocation, which would leave a copy.
const ITEM_BUFFER_SIZE: usize = 256 << 10;

/// How much of the owner's connections a replica has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Copy {
    /// It has not answered yet.
    Invited,
    /// It has every unit that the log has enrolled, because the log began with it.
    Partial,
    /// It lacks units that earlier entries have enrolled, so it must not be eligible.
    Incomplete,
    /// All of them, once it has the item with this index.
    Whole(u64),
}

struct Replica {
    id: ReplicaId,
    standby: WorkerProcess,
    endpoint: Endpoint,
    sender: LogSender,
    copy: Copy,
}

#[derive(Default)]
pub(crate) struct Owner {
    pub partners: Partners,
    /// The worker's own pauses, which its standby should outwait.
    pub pauses: PeakSilence,
    machine: OwnerMachine,
    replicas: Vec<Replica>,
    /// The standby that should be the only eligible one.
    preferred: Option<WorkerProcess>,
    is_log_open: bool,
    /// Whether a replica that might take over is late.
    is_blocked: bool,
    /// The item index and the number of each uncommitted entry.
    entries: VecDeque<(u64, u64)>,
    buffer: SecretBytes,
    /// The lease of the item in `buffer`.
    lease_duration: Duration,
    next_entry_at: Instant,
    next_heartbeat_at: Instant,
    vote_request: Option<(VoteRequest, RetryTimer)>,
    /// The number of the latest ballot that a replica has won.
    lost_ballot_number: u64,
    /// When the witness told of that, in running time.
    refused_at: Instant,
    /// When each standby that has failed may be invited again, and how long it last had to wait.
    failures: BTreeMap<WorkerId, (Instant, Duration)>,
}

impl Owner {
    /// The standby that would take over now.
    pub fn get_standby(&self) -> Option<WorkerId> {
        let (configuration, machine) = (self.machine.configuration(), &self.machine);
        let mut replicas = self.replicas.iter();
        let replica = replicas.find(|it| configuration.eligible.contains(&it.id))?;
        (machine.is_settled() || configuration.eligible.len() > 1).then_some(replica.standby.id)
    }

    pub fn handle_ack(&mut self, context: &mut Context<'_, impl Host>, ack: &StreamAck<'_>) {
        let Some(position) = self.find_replica(context.local, ack.stream_id) else {
            return;
        };
        let replica = &mut self.replicas[position];
        let Some(index) = replica.sender.handle_ack(context, ack) else {
            return;
        };
        self.machine.handle_ack(replica.id, index);
        if replica.copy == Copy::Invited {
            replica.copy = match self.is_log_open {
                true => Copy::Incomplete,
                false => Copy::Partial,
            };
            self.is_log_open = true;
            context.host.start_enrollment();
            context.host.handoff_gate().repeat_notes();
        }
        self.commit_entries(context);
    }

    pub fn handle_notice(&mut self, context: &mut Context<'_, impl Host>, notice: Notice) {
        let position = (self.find_replica(context.local, notice.stream_id))
            .filter(|&it| self.replicas[it].standby.incarnation == notice.standby);
        let Some(position) = position else {
            return;
        };
        let Replica { id, standby, .. } = self.replicas[position];
        if let Some(last_index) = notice.takeover_index {
            tracing::warn!(standby = %standby.id, "the standby has taken over this worker's connections");
            let silence = self.pauses.get_peak(context.now).max(MIN_OWNER_TIMEOUT);
            self.pauses.record_silence(context.now, 2 * silence);
            self.resign(context, Some(standby.id), last_index);
        } else {
            self.machine.handle_departure(id);
            self.remove_replica(context, position, true);
        }
    }

    pub fn handle_vote(
        &mut self,
        context: &mut Context<'_, impl Host>,
        request: VoteRequest,
        verdict: Verdict,
    ) {
        if (self
            .vote_request
            .take_if(|(pending, _)| *pending == request))
        .is_none()
        {
            return;
        }
        match verdict {
            Verdict::Granted => self.machine.handle_grant(request.ballot.number),
            _ => {
                tracing::warn!("the witness has given the vote to this worker's standby");
                (self.lost_ballot_number, self.refused_at) =
                    (request.ballot.number, context.running_time);
            }
        }
        self.commit_entries(context);
    }

    /// Tells a witness that the owner waits for the vote, or still runs the connections of the replica
    /// that suspects it.
    pub fn answer_probe(&self, context: &mut Context<'_, impl Host>, request: VoteRequest) {
        let mut replicas = self.replicas.iter();
        if self
            .vote_request
            .is_some_and(|(pending, _)| pending == request)
            || replicas.any(|it| request.contender == Contender::Replica(it.id))
        {
            let witness = Address::from_ballot(request.owner, request.ballot);
            witness.send(&ControlMessage::ProbeAnswer(request), context.host);
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_, impl Host>) {
        for replica in &mut self.replicas {
            replica.sender.poll(context);
        }
        self.preferred = self.select_standby(context);
        self.handle_late_replicas(context);
        self.invite_standby(context);
        self.reconfigure(context);
        self.update_lease(context);
        let is_due =
            context.now >= self.next_entry_at || context.host.handoff_gate().is_entry_awaited();
        if self.is_blocked {
            // An owner that hears nothing must fall silent, so that its standby takes over.
            self.next_heartbeat_at = context.now + HEARTBEAT_INTERVAL;
        } else if is_due && self.has_entry(context.host) {
            self.append_entry(context);
        } else if context.now >= self.next_heartbeat_at {
            let index = self.machine.append_item();
            self.start_item(context, index, Item::Heartbeat);
            self.send_item(context, index);
        }
        if self.is_log_open
            && context.host.is_enrollment_complete()
            && !context.host.handoff_gate().has_notes()
        {
            let is_filling =
                |it: &&mut Replica| matches!(it.copy, Copy::Partial | Copy::Incomplete);
            for replica in self.replicas.iter_mut().filter(is_filling) {
                replica.copy = Copy::Whole(self.machine.last_index());
            }
        }
    }

    pub fn next_timeout(&self, context: &Context<'_, impl Host>) -> Instant {
        let mut timeout = self.next_heartbeat_at;
        if !self.is_blocked && self.has_entry(context.host) {
            timeout = timeout.min(self.next_entry_at);
        }
        if let Some((_, timer)) = &self.vote_request {
            timeout = timeout.min(timer.due_at);
        }
        for replica in &self.replicas {
            let silence = replica.sender.measure_silence(context.running_time);
            let remaining = compute_standby_timeout(context, replica).checked_sub(silence);
            let late_at = remaining
                .filter(|it| !it.is_zero())
                .map(|it| context.now + it);
            timeout =
                (timeout.min(replica.sender.next_timeout())).min(late_at.unwrap_or(Instant::NEVER));
        }
        timeout
    }

    fn find_replica(&self, local: WorkerProcess, stream_id: u128) -> Option<usize> {
        (self.replicas.iter()).position(|it| build_stream_id(local.incarnation, it.id) == stream_id)
    }

    fn compute_enrollment_budget(&self) -> usize {
        let backlogs = self.replicas.iter().map(|it| it.sender.pending_bytes());
        let room = MAX_ENROLLMENT_BACKLOG.saturating_sub(backlogs.max().unwrap_or(0));
        room.min(MAX_ENROLLMENT_BYTES_PER_ENTRY)
    }

    fn has_lost_ballot(&self) -> bool {
        (self.machine.get_contested_ballot()).is_some_and(|it| it.number == self.lost_ballot_number)
    }

    fn has_entry(&self, host: &impl Host) -> bool {
        self.is_log_open && host.has_entry(self.compute_enrollment_budget())
    }

    fn append_entry(&mut self, context: &mut Context<'_, impl Host>) {
        let budget = self.compute_enrollment_budget();
        let index = self.machine.append_item();
        let notes = context.host.handoff_gate().take_notes(context.now, index);
        self.start_item(context, index, Item::Entry(notes));
        let number = context.host.write_entry(budget, &mut self.buffer);
        self.send_item(context, index);
        self.entries.push_back((index, number));
        self.next_entry_at = context.now + ENTRY_INTERVAL;
        self.commit_entries(context);
    }

    fn start_item(&mut self, context: &Context<'_, impl Host>, index: u64, item: Item) {
        if self.uses_lease(context.host) {
            let standbys = self.replicas.iter().map(|it| it.standby.id.server_id);
            let timeout = standbys
                .map(|it| context.channel.get_retry_timeout(it))
                .max();
            self.lease_duration = compute_lease_duration(timeout.unwrap_or_default());
        }
        self.buffer.reserve(ITEM_BUFFER_SIZE);
        let header = ItemHeader {
            index,
            owner_pause: self.pauses.get_peak(context.now),
            lease_duration: self.lease_duration,
            protects_all_units: context.host.protects_all_units(),
            item,
        };
        header.encode(&mut self.buffer);
    }

    /// Sends the item in `buffer` to every replica.
    fn send_item(&mut self, context: &mut Context<'_, impl Host>, index: u64) {
        set_item_length(&mut self.buffer);
        for replica in &mut self.replicas {
            replica
                .sender
                .append_item(context, (index, self.lease_duration), &self.buffer);
        }
        self.clear_buffer();
        self.next_heartbeat_at = context.now + HEARTBEAT_INTERVAL;
    }

    fn clear_buffer(&mut self) {
        if self.buffer.len() > ITEM_BUFFER_SIZE {
            self.buffer = SecretBytes::default();
        }
        self.buffer.fill(0);
        self.buffer.clear();
    }

    fn uses_lease(&self, host: &impl Host) -> bool {
        self.partners.replies_directly && host.has_egress_deadline()
    }

    /// Tells the host until when no replica can take over. Returns whether that time has passed.
    fn update_lease(&self, context: &mut Context<'_, impl Host>) -> bool {
        if !self.uses_lease(context.host) {
            return false;
        }
        let leases = self.replicas.iter().map(|it| (it.id, it.sender.lease));
        let end = compute_lease_end(context.now, &self.machine, leases);
        context.host.set_lease_end(end);
        end <= context.now
    }

    fn commit_entries(&mut self, context: &mut Context<'_, impl Host>) {
        if self.update_lease(context) {
            return;
        }
        let committed_index = self.machine.committed_index();
        let count = (self.entries).partition_point(|&(index, _)| index <= committed_index);
        if let Some((_, number)) = self.entries.drain(..count).next_back() {
            context.host.commit_entries(number);
            release_messages(context, committed_index);
        }
    }

    /// Asks for the vote if a replica that might take over is late, and removes the other late ones.
    fn handle_late_replicas(&mut self, context: &mut Context<'_, impl Host>) {
        let mut blocking = None;
        for position in (0..self.replicas.len()).rev() {
            let Some(replica) = self.replicas.get(position) else {
                break;
            };
            let timeout = compute_standby_timeout(context, replica);
            let lag = replica.sender.measure_lag(context.running_time);
            let silence = replica.sender.measure_silence(context.running_time);
            let overrun = (silence.checked_sub(timeout)).max(lag.checked_sub(MAX_LAG));
            if self.machine.may_take_over(replica.id) {
                blocking = blocking.max(overrun.map(|overrun| (overrun, replica.id)));
            } else if overrun >= Some(REMOVAL_DELAY) || !self.is_preferred(replica) {
                self.remove_replica(context, position, overrun.is_some());
            }
        }
        self.is_blocked = blocking.is_some();
        context.host.set_standby_late(self.is_blocked);
        let contested = self.machine.get_contested_ballot();
        (self.vote_request).take_if(|(request, _)| Some(request.ballot) != contested);
        // If both partners are lost, new connections are better off outside the log.
        let is_stalled = blocking.is_some_and(|(overrun, _)| overrun >= REMOVAL_DELAY);
        context.host.set_enrollment_paused(is_stalled);
        if let Some((overrun, id)) = blocking
            && let Some(replica) = self.replicas.iter().find(|it| it.id == id)
        {
            let members = context.host.members();
            let is_unanswerable = has_ended(members, replica.endpoint)
                && contested.is_some_and(|it| has_ended(members, it.witness));
            // The winner's notice says which connections it has, so it gets time to arrive.
            let has_timed_out = match self.has_lost_ballot() {
                true => overrun.min(context.running_time - self.refused_at) >= LOSER_TIMEOUT,
                false if is_unanswerable => overrun >= LOSER_TIMEOUT,
                false => overrun >= ISOLATION_TIMEOUT,
            };
            if has_timed_out {
                tracing::error!(
                    standby = %replica.standby.id,
                    "discarding this worker's protected connections, because their silent standby may have taken over"
                );
                return self.resign(context, None, u64::MAX);
            }
            self.request_vote(context);
        }
        if let Some((request, timer)) = &mut self.vote_request
            && timer.poll(context.now, context.host).is_some()
        {
            request.send(context.host);
        }
    }

    fn request_vote(&mut self, context: &mut Context<'_, impl Host>) {
        if self.vote_request.is_none()
            && !self.has_lost_ballot()
            && let Some(ballot) = self.machine.get_contested_ballot()
            && let Some(address) = context.get_address()
        {
            let request = VoteRequest {
                owner: context.local,
                owner_endpoint: address.endpoint,
                ballot,
                contender: Contender::Owner,
                reply_to: address,
            };
            request.send(context.host);
            context.host.flush_messages();
            let timeout = context.channel.get_site_retry_timeout();
            let timer = RetryTimer::start(context.now, timeout, Priority::Urgent);
            self.vote_request = Some((request, timer));
            context.statistics.standby_timeouts += 1;
        }
    }

    /// Gives up the connections that a standby may have, which has no item after `last_index`.
    fn resign(
        &mut self,
        context: &mut Context<'_, impl Host>,
        successor: Option<WorkerId>,
        last_index: u64,
    ) {
        let missed = self.entries.iter().find(|(index, _)| *index > last_index);
        *context.host.handoff_gate() = HandoffGate::default();
        context
            .host
            .abandon_log(successor, missed.map(|(_, number)| *number));
        context.host.report_handoff_event(HandoffEvent::Replaced);
        context.statistics.resignations += 1;
        self.machine.resign();
        self.replicas.clear();
        self.entries.clear();
        (self.is_log_open, self.is_blocked, self.vote_request) = (false, false, None);
        self.update_lease(context);
    }

    fn remove_replica(
        &mut self,
        context: &mut Context<'_, impl Host>,
        position: usize,
        has_failed: bool,
    ) {
        if !self.machine.remove_replica(self.replicas[position].id) {
            return;
        }
        let replica = self.replicas.remove(position);
        let standby = replica.standby.id;
        if has_failed {
            tracing::info!(%standby, "a standby has failed or left");
            // A standby that fails again soon after each copy waits twice as long each time.
            (self.failures)
                .retain(|_, (until, delay)| context.now < *until + HALF_LIFE.max(4 * *delay));
            let factor = if replica.copy == Copy::Invited { 1 } else { 2 };
            let delay = (self.failures.get(&standby)).map_or(timing::MAX_STALL, |it| {
                (factor * it.1).min(ISOLATION_TIMEOUT)
            });
            self.failures.insert(standby, (context.now + delay, delay));
            self.preferred.take_if(|it| it.id == standby);
        }
        self.commit_entries(context);
        if self.replicas.iter().all(|it| it.copy == Copy::Invited) && self.is_log_open {
            // They may have entries of this log, and would miss the changes until the next one.
            for replica in self.replicas.drain(..) {
                self.machine.remove_replica(replica.id);
            }
            self.is_log_open = false;
            context.host.close_log();
            context.host.handoff_gate().clear_notes();
            release_messages(context, u64::MAX);
        }
    }

    fn is_preferred(&self, replica: &Replica) -> bool {
        self.preferred == Some(replica.standby)
    }

    /// The best partner that has a replica or can get one. A worker that has a standby returns to a
    /// better one only long after its latest failure, because each change copies every connection.
    fn select_standby(&self, context: &Context<'_, impl Host>) -> Option<WorkerProcess> {
        let has_replica = |standby| self.replicas.iter().any(|it| it.standby == standby);
        let mut standbys = self.partners.standbys.iter().copied();
        let delay = HALF_LIFE * u32::from(standbys.clone().any(has_replica));
        standbys.find(|&standby| {
            has_replica(standby)
                || (self.failures.get(&standby.id)).is_none_or(|it| it.0 + delay <= context.now)
                    && self
                        .select_witness(context, &[standby.incarnation])
                        .is_some()
                    && find_link(context, standby).is_some()
        })
    }

    /// Starts a replica on the preferred standby, unless it has one.
    fn invite_standby(&mut self, context: &mut Context<'_, impl Host>) {
        let is_new = |standby: &_| self.replicas.iter().all(|it| it.standby != *standby);
        let Some(standby) = self.preferred.filter(is_new) else {
            return;
        };
        let (Some((endpoint, peer)), Some(address)) =
            (find_link(context, standby), context.get_address())
        else {
            return;
        };
        let (id, index) = (self.machine.add_replica(), self.machine.last_index());
        let start = Start {
            owner_endpoint: address.endpoint,
            standby: standby.incarnation,
            term: context.host.get_session_term(),
            needs_proof_of_death: self.partners.replies_directly && !self.uses_lease(context.host),
        };
        let mut sender = LogSender::new(build_stream_id(context.local.incarnation, id), peer);
        self.start_item(context, index, Item::Start(start));
        set_item_length(&mut self.buffer);
        sender.append_item(context, (index, self.lease_duration), &self.buffer);
        self.clear_buffer();
        self.replicas.push(Replica {
            id,
            standby,
            endpoint,
            sender,
            copy: Copy::Invited,
        });
    }

    /// The best witness that is none of the processes `standbys`.
    fn select_witness(
        &self,
        context: &Context<'_, impl Host>,
        standbys: &[Incarnation],
    ) -> Option<Endpoint> {
        let members = context.host.members();
        (self.partners.witnesses.iter().copied()).find(|it| {
            !standbys.contains(&it.incarnation) && !members.is_proven_dead(it.incarnation)
        })
    }

    /// Appends the next configuration on the way to one eligible partner with a good witness.
    fn reconfigure(&mut self, context: &mut Context<'_, impl Host>) {
        if !self.machine.is_settled() {
            return;
        }
        let Some((eligible, witness)) = self.plan_configuration(context) else {
            return;
        };
        if let Some(index) = self.machine.append_configuration(eligible, witness) {
            let configuration = self.machine.configuration().clone();
            self.start_item(context, index, Item::Configuration(configuration));
            self.send_item(context, index);
        }
    }

    fn plan_configuration(
        &self,
        context: &Context<'_, impl Host>,
    ) -> Option<(Vec<ReplicaId>, Option<Endpoint>)> {
        let current = self.machine.configuration();
        let mut candidates = self.replicas.iter().filter(|it| {
            let lag = it.sender.measure_lag(context.running_time);
            matches!(it.copy, Copy::Partial | Copy::Whole(_))
                && !current.eligible.contains(&it.id)
                && lag < compute_standby_timeout(context, it) / 2
        });
        let eligible = match current.eligible[..] {
            [] => {
                let replica = candidates.next()?;
                let witness = self.select_witness(context, &[replica.standby.incarnation])?;
                return Some((vec![replica.id], Some(witness)));
            }
            [id] => self.replicas.iter().find(|it| it.id == id)?,
            [.., newest] => return Some((vec![newest], None)),
        };
        let successor = candidates.find(|it| {
            let acknowledged_index = self.machine.get_acknowledged_index(it.id);
            matches!(it.copy, Copy::Whole(index) if acknowledged_index >= Some(index))
                && !self.is_preferred(eligible)
        });
        let standbys = [eligible, successor.unwrap_or(eligible)];
        let witness = self.select_witness(context, &standbys.map(|it| it.standby.incarnation));
        // Without a witness, the loss of a standby would stop the owner too. If only the two standbys
        // could be each other's witness, the old one must therefore go first.
        if witness.is_none() || self.partners.standbys.is_empty() {
            Some((Vec::new(), None))
        } else if witness != current.ballot.map(|it| it.witness) || self.has_lost_ballot() {
            Some((vec![eligible.id], witness))
        } else {
            successor.map(|successor| (vec![eligible.id, successor.id], None))
        }
    }
}

/// The endpoint of `standby` and the link to it, if that process is live.
fn find_link(context: &Context<'_, impl Host>, standby: WorkerProcess) -> Option<(Endpoint, Peer)> {
    let endpoint = context.find_address(standby.id)?.endpoint;
    (endpoint.incarnation == standby.incarnation).then_some(())?;
    Some((endpoint, context.channel.get_peer(standby.id)?))
}

/// Whether `process` is proven dead, or another process has its address.
fn has_ended(members: &MemberTable, process: Endpoint) -> bool {
    let nodes = members.nodes().iter().map(|it| it.endpoint);
    let routers = members.iter_router_processes().map(|it| it.0);
    let mut neighbors = (nodes.chain(routers)).filter(|it| it.site_address == process.site_address);
    members.is_proven_dead(process.incarnation)
        || neighbors.clone().next().is_some()
            && neighbors.all(|it| it.incarnation != process.incarnation)
}

/// Sends the handoff messages that wait for the items up to `index`.
fn release_messages(context: &mut Context<'_, impl Host>, index: u64) {
    let mut gate = std::mem::take(context.host.handoff_gate());
    gate.release_messages(index, context.channel, context.host);
    *context.host.handoff_gate() = gate;
}

fn compute_standby_timeout(context: &Context<'_, impl Host>, replica: &Replica) -> Duration {
    let retry_timeout = (context.channel).get_retry_timeout(replica.standby.id.server_id);
    (3 * retry_timeout).clamp(MIN_STANDBY_TIMEOUT, MAX_LAG)
}
