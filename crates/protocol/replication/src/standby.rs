//! A standby: it stores its owners' logs, and asks for the vote when one falls silent.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{Peer, Priority, RetryTimer, Route, Segment, StreamKind, StreamReceiver};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, SecretBytes};

use crate::context::{Context, Host};
use crate::control::{Fence, Verdict, VoteRequest};
use crate::handoffs::HandoffRecords;
use crate::item::{
    Item, ItemHeader, Notice, Start, build_stream_id, read_item_length, split_stream_id,
};
use crate::lease::GrantedLease;
use crate::machine::{Contender, ReplicaId, ReplicaState, StandbyMachine, WorkerProcess};
use crate::takeover::Takeover;
use crate::timing::{
    HEARTBEAT_INTERVAL, ISOLATION_TIMEOUT, LOSER_TIMEOUT, MIN_OWNER_TIMEOUT, PeakSilence,
};

const MAX_ITEM_LENGTH: usize = 1 << 30;

struct Replica<Store> {
    id: ReplicaId,
    peer: Peer,
    receiver: StreamReceiver,
    log: LogReader<Store>,
    /// When the owner was last known to run, in running time.
    heard_at: Instant,
    /// When its log last grew, in running time.
    received_at: Instant,
    /// The same in real time.
    updated_at: Instant,
    gaps: PeakSilence,
    vote_request: Option<(VoteRequest, RetryTimer)>,
    lost_ballot_number: u64,
}

/// Joins the segments of a stream into items, and applies those.
struct LogReader<Store> {
    start: Option<Start>,
    store: Store,
    handoffs: HandoffRecords,
    /// The first segments of an item, and its length.
    partial_item: Option<(SecretBytes, usize)>,
    owner_pause: Duration,
    lease: GrantedLease,
    protects_all_units: bool,
}

pub(crate) struct Standby<Store> {
    /// They are never removed, because a replica must not start twice.
    machines: BTreeMap<WorkerProcess, StandbyMachine>,
    replicas: BTreeMap<WorkerProcess, Replica<Store>>,
    pub takeovers: Vec<Takeover<Store>>,
}

impl<Store> Standby<Store> {
    pub fn new() -> Self {
        Self {
            machines: BTreeMap::new(),
            replicas: BTreeMap::new(),
            takeovers: Vec::new(),
        }
    }

    /// The stores of the replicas that could take over, each with its owner.
    pub fn list_eligible(&self) -> impl Iterator<Item = (WorkerProcess, &Store)> {
        let replicas = self.replicas.iter();
        replicas.filter_map(|(owner, replica)| {
            let ballot = self.machines.get(owner)?.ballot()?;
            (ballot.number != replica.lost_ballot_number).then_some((*owner, &replica.log.store))
        })
    }

    pub fn handle_segment<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        peer: Peer,
        segment: &Segment<'_>,
    ) {
        let (incarnation, id) = split_stream_id(segment.stream_id);
        let owner = WorkerProcess {
            id: peer.worker,
            incarnation,
        };
        let machine = self.machines.entry(owner).or_default();
        let current_id = self.replicas.get(&owner).map(|it| it.id);
        match machine.get_state(id) {
            ReplicaState::Unknown
                if current_id > Some(id) || !context.host.can_promote_replicas() =>
            {
                return;
            }
            ReplicaState::Unknown if current_id < Some(id) => {
                machine.depart();
                let replica = Replica::new(context, peer, segment.stream_id);
                self.replicas.insert(owner, replica);
            }
            ReplicaState::Unknown | ReplicaState::Following => {}
            state => return send_notice(context, peer, segment.stream_id, state),
        }
        let Some(replica) = self.replicas.get_mut(&owner) else {
            return;
        };
        let (mut result, previous_count) = (Ok(()), replica.receiver.first_missing());
        replica.receiver.receive(segment, |data| {
            if result.is_ok() {
                result = replica.log.read_segment(context, machine, id, data);
            }
        });
        // An owner that hears nothing only repeats its segments.
        if replica.receiver.first_missing() > previous_count {
            let gap = context.running_time - replica.received_at;
            replica.gaps.record_silence(context.now, gap);
            (replica.heard_at, replica.received_at) = (context.running_time, context.running_time);
            replica.updated_at = context.now;
        }
        if let Err(reason) = result {
            tracing::warn!(owner = %owner.id, reason, "this worker cannot be a standby");
            self.depart(context, owner);
        }
    }

    /// Acknowledges the segments that have arrived. Returns whether there were any.
    pub fn send_acks<H: Host>(&mut self, context: &mut Context<'_, H>) -> bool {
        let mut has_sent = false;
        for replica in self.replicas.values_mut() {
            if replica.receiver.needs_ack() && replica.log.start.is_some() {
                replica.receiver.send_ack(context.channel, context.host);
                has_sent = true;
            }
        }
        has_sent
    }

    pub fn handle_vote<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        request: VoteRequest,
        verdict: Verdict,
    ) {
        let (owner, ballot_number) = (request.owner, request.ballot.number);
        let replica = (self.replicas.get_mut(&owner))
            .filter(|replica| request.contender == Contender::Replica(replica.id));
        let (Some(replica), Some(machine)) = (replica, self.machines.get_mut(&owner)) else {
            return;
        };
        (replica.vote_request).take_if(|(pending, _)| *pending == request);
        match verdict {
            Verdict::OwnerAlive => replica.heard_at = context.running_time,
            Verdict::Refused => {
                tracing::warn!(owner = %owner.id, "cannot take over from a silent worker, which has the vote");
                replica.lost_ballot_number = replica.lost_ballot_number.max(ballot_number)
            }
            Verdict::Granted if machine.handle_grant(replica.id, ballot_number) => {
                self.start_takeover(context, owner)
            }
            Verdict::Granted => {}
        }
    }

    fn start_takeover<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        owner: WorkerProcess,
    ) {
        let Some(replica) = self.replicas.remove(&owner) else {
            return;
        };
        let Replica {
            id, peer, mut log, ..
        } = replica;
        (context.host).set_silence_start(&mut log.store, replica.updated_at);
        let silence = context.now - replica.updated_at;
        tracing::warn!(owner = %owner.id, ?silence, "taking over the connections of a silent worker");
        context.statistics.promotions += 1;
        let stream_id = build_stream_id(owner.incarnation, id);
        send_notice(
            context,
            peer,
            stream_id,
            self.machines[&owner].get_state(id),
        );
        let start = log.start.expect("an eligible replica has started");
        let fence = Fence {
            owner,
            term: start.term,
            successor: context.local,
        };
        // A packet can have waited in the owner's queues, and its entry on the way here.
        let delay = HEARTBEAT_INTERVAL + context.channel.get_retry_timeout(owner.id.server_id);
        let replay_start = replica.updated_at - delay;
        let mut takeover = Takeover::start(context, fence, log.store, log.handoffs, replay_start);
        takeover.await_lease(context, log.lease);
        if log.protects_all_units {
            takeover.inform_sources(context);
        }
        self.takeovers.push(takeover);
    }

    fn depart<H: Host>(&mut self, context: &mut Context<'_, H>, owner: WorkerProcess) {
        if let Some(replica) = self.replicas.remove(&owner)
            && let Some(machine) = self.machines.get_mut(&owner)
        {
            machine.depart();
            let stream_id = build_stream_id(owner.incarnation, replica.id);
            let state = machine.get_state(replica.id);
            send_notice(context, replica.peer, stream_id, state);
        }
    }

    /// Returns the latest time for the next call.
    pub fn poll<H: Host<Store = Store>>(&mut self, context: &mut Context<'_, H>) -> Instant {
        let mut timeout = Instant::NEVER;
        let mut ended_owners = Vec::new();
        // Routers and lookups avoid a drained node, and it may stop at any time.
        let is_drained = (context.host.members().get_node(context.local.id.server_id))
            .is_some_and(|node| node.state == MemberState::Drained);
        for (&owner, replica) in &mut self.replicas {
            match replica.poll(context, owner, &self.machines[&owner]) {
                Some(time) if !is_drained && context.host.can_promote_replicas() => {
                    timeout = timeout.min(time)
                }
                _ => ended_owners.push(owner),
            }
        }
        for owner in ended_owners {
            self.depart(context, owner);
        }
        self.takeovers.retain_mut(|it| it.poll(context));
        let timeouts = self.takeovers.iter().map(|it| it.next_timeout(context.now));
        timeouts.fold(timeout, Instant::min)
    }
}

impl<Store> Replica<Store> {
    fn new<H: Host<Store = Store>>(
        context: &mut Context<'_, H>,
        peer: Peer,
        stream_id: u128,
    ) -> Self {
        Self {
            id: split_stream_id(stream_id).1,
            peer,
            receiver: StreamReceiver::new(StreamKind::Replication, stream_id, peer),
            log: LogReader {
                start: None,
                store: context.host.create_store(),
                handoffs: HandoffRecords::default(),
                partial_item: None,
                owner_pause: Duration::ZERO,
                lease: GrantedLease::default(),
                protects_all_units: false,
            },
            heard_at: context.running_time,
            received_at: context.running_time,
            updated_at: context.now,
            gaps: PeakSilence::default(),
            vote_request: None,
            lost_ballot_number: 0,
        }
    }

    /// Returns the latest time for the next call, or `None` if the replica has become useless.
    fn poll<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        owner: WorkerProcess,
        machine: &StandbyMachine,
    ) -> Option<Instant> {
        let silence = context.running_time - self.heard_at;
        let ballot = (machine.ballot()).filter(|it| it.number != self.lost_ballot_number);
        (self.vote_request).take_if(|(request, _)| Some(request.ballot) != ballot);
        let (Some(ballot), Some(start)) = (ballot, self.log.start) else {
            return (silence < LOSER_TIMEOUT).then_some(Instant::NEVER);
        };
        if silence >= ISOLATION_TIMEOUT {
            let missing = match self.vote_request {
                Some(_) => "answer of the witness",
                None => "proof of its death",
            };
            tracing::error!(owner = %owner.id, "discarding the replicas of a silent worker, after {silence:?} without any {missing}");
            return None;
        }
        if let Some((request, timer)) = &mut self.vote_request {
            if timer.poll(context.now, context.host).is_some() {
                request.send(context.host);
            }
            return Some(timer.due_at);
        }
        let retry_timeout = context.channel.get_retry_timeout(owner.id.server_id);
        let timeout = match context.host.members().is_proven_dead(owner.incarnation) {
            true => Duration::ZERO,
            false if start.needs_proof_of_death => return Some(Instant::NEVER),
            false => (self.gaps.get_peak(context.now).max(self.log.owner_pause) * 3 / 2)
                .max(MIN_OWNER_TIMEOUT)
                .max(4 * retry_timeout),
        };
        if silence < timeout {
            return Some(context.now + (timeout - silence));
        }
        let request = VoteRequest {
            owner,
            owner_endpoint: start.owner_endpoint,
            ballot,
            contender: Contender::Replica(self.id),
            reply_to: context.get_address()?,
        };
        request.send(context.host);
        context.statistics.owner_timeouts += 1;
        let timer = RetryTimer::start(context.now, retry_timeout, Priority::Urgent);
        self.vote_request = Some((request, timer));
        Some(timer.due_at)
    }
}

impl<Store> LogReader<Store> {
    fn read_segment<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        machine: &mut StandbyMachine,
        id: ReplicaId,
        segment: &[u8],
    ) -> Result<(), String> {
        let (mut item, length) = match self.partial_item.take() {
            Some(partial_item) => partial_item,
            None => match read_item_length(segment) {
                Some(length) if length == segment.len() => {
                    return self.apply_item(context, machine, id, segment);
                }
                Some(length @ ..=MAX_ITEM_LENGTH) => (Vec::with_capacity(length).into(), length),
                length => return Err(format!("an item has the invalid length {length:?}")),
            },
        };
        item.extend_from_slice(segment);
        if item.len() >= length {
            return self.apply_item(context, machine, id, &item);
        }
        self.partial_item = Some((item, length));
        Ok(())
    }

    fn apply_item<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        machine: &mut StandbyMachine,
        id: ReplicaId,
        bytes: &[u8],
    ) -> Result<(), String> {
        let (header, body) = ItemHeader::decode(bytes).ok_or("an item is malformed")?;
        let index = header.index;
        (self.owner_pause, self.protects_all_units) =
            (header.owner_pause, header.protects_all_units);
        (self.lease).record_item(context.running_time, header.lease_duration);
        let is_accepted = match &header.item {
            Item::Start(start) => {
                self.start = Some(*start);
                start.standby == context.local.incarnation && machine.start_replica(id, index)
            }
            Item::Configuration(it) => machine.accept_item(id, index, Some(it)),
            Item::Heartbeat | Item::Entry(_) => machine.accept_item(id, index, None),
        };
        match header.item {
            _ if !is_accepted => Err(format!("item {index} does not continue the log")),
            Item::Entry(notes) => {
                self.handoffs.remove_expired(context.now);
                for note in notes {
                    self.handoffs.apply_note(context.now, note);
                }
                context.host.apply_entry(&mut self.store, body)
            }
            _ => Ok(()),
        }
    }
}

/// Tells an owner that its replica has ended. It sends nothing in any other `state`.
fn send_notice<H: Host>(
    context: &mut Context<'_, H>,
    peer: Peer,
    stream_id: u128,
    state: ReplicaState,
) {
    let takeover_index = match state {
        ReplicaState::Unknown | ReplicaState::Following => return,
        ReplicaState::Departed => None,
        ReplicaState::Promoted(index) => Some(index),
    };
    let notice = Notice {
        stream_id,
        standby: context.local.incarnation,
        takeover_index,
    };
    (context.channel).send(peer, Route::Direct, &notice, context.host);
}
