//! One worker's roles together.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{Peer, PeerChannel, StreamKind, StreamMessage};
use quic_handoff_routing::{MemberState, MemberTable};
use quic_handoff_types::{Instant, WorkerId};

use crate::context::{Context, HandoffEvent, Host, Partners, Statistics};
use crate::control::ControlMessage;
use crate::item::Notice;
use crate::machine::{Contender, WorkerProcess};
use crate::owner::Owner;
use crate::standby::Standby;
use crate::takeover::Takeover;
use crate::timing::{HEARTBEAT_INTERVAL, RunningClock, SUCCESSOR_TIMEOUT};
use crate::witness::Witness;

/// How long a draining node waits for its owners to find other standbys.
const MAX_REPLACEMENT_WAIT: Duration = Duration::from_secs(3);

/// One worker as an owner, as a standby and as a witness. Until [`Self::set_partners`] it is only a
/// witness, which has no work while nobody asks for its vote.
pub struct Replicator<Store> {
    local: WorkerProcess,
    roles: Option<Box<Roles<Store>>>,
    witness: Witness,
    statistics: Statistics,
    next_timeout: Instant,
}

struct Roles<Store> {
    owner: Owner,
    standby: Standby<Store>,
    clock: RunningClock,
    /// Since when the node has been draining.
    drain_start: Option<Instant>,
    /// The workers whose successors have lately reported that they have all their connections, and when.
    replacements: BTreeMap<WorkerProcess, Instant>,
}

impl<Store> Replicator<Store> {
    /// Creates the roles of the worker `local`.
    pub fn new(local: WorkerProcess) -> Self {
        Self {
            local,
            roles: None,
            witness: Witness::new(local.incarnation),
            statistics: Statistics::default(),
            next_timeout: Instant::NEVER,
        }
    }

    /// Enables replication, and sets the members that may protect this worker.
    pub fn set_partners(&mut self, now: Instant, partners: Partners) {
        let roles = self.roles.get_or_insert_with(|| {
            Box::new(Roles {
                owner: Owner::default(),
                standby: Standby::new(),
                clock: RunningClock::default(),
                drain_start: None,
                replacements: BTreeMap::new(),
            })
        });
        roles.owner.partners = partners;
        self.next_timeout = now;
    }

    /// Whether the worker has or seeks a standby.
    pub fn is_enabled(&self) -> bool {
        self.roles.is_some()
    }

    /// Whether [`Self::poll`] can have work.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.roles.is_some() || self.witness.next_timeout() != Instant::NEVER
    }

    /// Handles the plaintext of a sealed message. Returns `None` if it is malformed, or replication is off.
    pub fn handle_peer_message<H: Host<Store = Store>>(
        &mut self,
        now: Instant,
        (peer, plaintext): (Peer, &[u8]),
        channel: &mut PeerChannel,
        host: &mut H,
    ) -> Option<()> {
        let (roles, context) = &mut self.borrow_roles(now, channel, host)?;
        match StreamMessage::decode(StreamKind::Replication, plaintext) {
            Some(StreamMessage::Segment(it)) => roles.standby.handle_segment(context, peer, &it),
            Some(StreamMessage::Ack(ack)) => roles.owner.handle_ack(context, &ack),
            None => (roles.owner).handle_notice(context, Notice::decode(plaintext)?),
        }
        Some(())
    }

    /// Handles a message of [`ControlOutput`](crate::ControlOutput). Returns `None` if it is malformed,
    /// or for a role that the worker does not have.
    pub fn handle_control_message<H: Host<Store = Store>>(
        &mut self,
        now: Instant,
        message: &[u8],
        channel: &mut PeerChannel,
        host: &mut H,
    ) -> Option<()> {
        match ControlMessage::decode(message)? {
            ControlMessage::VoteRequest(request) => self.witness.handle_request(now, request, host),
            ControlMessage::ProbeAnswer(request) => self.witness.handle_probe_answer(request, host),
            message => {
                let (roles, context) = &mut self.borrow_roles(now, channel, host)?;
                roles.handle_control_message(context, message)?;
            }
        }
        host.flush_messages();
        Some(())
    }

    /// Acknowledges the items that have arrived. Call it after each batch of messages.
    #[inline]
    pub fn send_acks<H: Host>(&mut self, now: Instant, channel: &mut PeerChannel, host: &mut H) {
        if let Some((roles, context)) = &mut self.borrow_roles(now, channel, host)
            && roles.standby.send_acks(context)
        {
            context.host.flush_messages();
        }
    }

    /// Writes the log and handles timeouts. Call it after the connections have run.
    pub fn poll<H: Host<Store = Store>>(
        &mut self,
        now: Instant,
        channel: &mut PeerChannel,
        host: &mut H,
    ) {
        self.witness.poll(now, host);
        let Some((roles, context)) = &mut self.borrow_roles(now, channel, host) else {
            return;
        };
        let node = context.host.members().get_node(context.local.id.server_id);
        let is_draining = node.is_some_and(|it| it.state == MemberState::Draining);
        roles.drain_start = is_draining.then(|| roles.drain_start.unwrap_or(now));
        (roles.replacements).retain(|_, time| now - *time < SUCCESSOR_TIMEOUT);
        roles.standby.send_acks(context);
        let standby_timeout = roles.standby.poll(context);
        roles.owner.poll(context);
        let next_timeout = roles.owner.next_timeout(context).min(standby_timeout);
        self.next_timeout = next_timeout;
    }

    /// The latest time for the next [`Self::poll`], unless there is input.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.next_timeout.min(self.witness.next_timeout())
    }

    /// The stores whose connections are being taken over, each with whether they may run already.
    #[inline]
    pub fn list_takeovers(&mut self, now: Instant) -> impl Iterator<Item = (&mut Store, bool)> {
        let takeovers = (self.roles.iter_mut()).flat_map(|roles| &mut roles.standby.takeovers);
        takeovers.flat_map(move |takeover| takeover.list_stores(now))
    }

    /// Whether any connection waits for [`Host::promote_replicas`].
    #[inline]
    pub fn is_taking_over(&self) -> bool {
        (self.roles.iter()).any(|it| it.standby.takeovers.iter().any(Takeover::has_connections))
    }

    /// The stores of the replicas that could take over, each with its owner.
    pub fn list_replicas(&self) -> impl Iterator<Item = (WorkerProcess, &Store)> {
        (self.roles.iter()).flat_map(|roles| roles.standby.list_eligible())
    }

    /// Whether this worker may yet get connections of a dead process. It can then report no survivors.
    pub fn may_inherit_connections(&self, members: &MemberTable) -> bool {
        self.is_taking_over()
            || (self.list_replicas()).any(|(owner, _)| members.is_proven_dead(owner.incarnation))
    }

    /// Whether a drain must wait, because an owner has no other standby yet and could find one.
    pub fn awaits_replacement(&self, members: &MemberTable) -> bool {
        let is_in_time = |roles: &Roles<Store>| {
            let now = roles.clock.get_latest_reading();
            (roles.drain_start).is_some_and(|start| now - start < MAX_REPLACEMENT_WAIT)
        };
        let has_alternative = |owner: WorkerProcess| {
            members.nodes().iter().any(|node| {
                node.state == MemberState::Serving
                    && node.server_id != owner.id.server_id
                    && !node.server_id.is_interim()
            })
        };
        self.is_taking_over()
            || self.roles.as_deref().is_some_and(is_in_time)
                && (self.list_replicas()).any(|(owner, _)| has_alternative(owner))
    }

    /// The standby that would take over this worker's connections now.
    pub fn get_standby(&self) -> Option<WorkerId> {
        self.roles.as_ref()?.owner.get_standby()
    }

    /// Other nodes' workers that standbys have replaced within [`SUCCESSOR_TIMEOUT`], without a loss.
    pub fn list_replaced_workers(&self) -> impl Iterator<Item = WorkerProcess> {
        (self.roles.iter()).flat_map(|roles| roles.replacements.keys().copied())
    }

    /// Totals since the worker started.
    pub fn statistics(&self) -> Statistics {
        self.statistics
    }

    #[inline]
    fn borrow_roles<'a, H>(
        &'a mut self,
        now: Instant,
        channel: &'a mut PeerChannel,
        host: &'a mut H,
    ) -> Option<(&'a mut Roles<Store>, Context<'a, H>)> {
        let roles = self.roles.as_deref_mut()?;
        let pause = roles.clock.advance(now);
        if !pause.is_zero() {
            (roles.owner.pauses).record_silence(now, pause + HEARTBEAT_INTERVAL);
        }
        let context = Context {
            now,
            running_time: roles.clock.get_time(),
            local: self.local,
            host,
            channel,
            statistics: &mut self.statistics,
        };
        Some((roles, context))
    }
}

impl<Store> Roles<Store> {
    fn handle_control_message<H: Host<Store = Store>>(
        &mut self,
        context: &mut Context<'_, H>,
        message: ControlMessage,
    ) -> Option<()> {
        match message {
            ControlMessage::Probe(request) => self.owner.answer_probe(context, request),
            ControlMessage::Vote(request, verdict) => match request.contender {
                Contender::Owner => self.owner.handle_vote(context, request, verdict),
                Contender::Replica(_) => self.standby.handle_vote(context, request, verdict),
            },
            ControlMessage::FenceAck { fence, router } => {
                for takeover in &mut self.standby.takeovers {
                    takeover.handle_fence_ack(fence, router);
                }
            }
            ControlMessage::Replacement {
                fence,
                node,
                reply_to,
            } => {
                self.replacements.insert(fence.owner, context.now);
                reply_to.send(
                    &ControlMessage::ReplacementAck { fence, node },
                    context.host,
                );
            }
            ControlMessage::ReplacementAck { fence, node } => {
                (self.standby.takeovers.iter_mut())
                    .for_each(|it| it.handle_replacement_ack(fence, node));
            }
            ControlMessage::OutcomeQuery(query) => {
                let mut takeovers = self.standby.takeovers.iter();
                match takeovers.find_map(|it| it.find_outcome(query.batch)) {
                    Some(is_activated) => query.send_answer(is_activated, context.host),
                    None => context
                        .host
                        .report_handoff_event(HandoffEvent::Query(query)),
                }
            }
            ControlMessage::Outcomes(outcomes, reply_to) => {
                for &(batch, is_activated) in &outcomes {
                    (self.standby.takeovers.iter_mut())
                        .for_each(|it| it.handle_outcome(batch, is_activated));
                    (context.host).report_handoff_event(HandoffEvent::Outcome(batch, is_activated));
                }
                if let Some(address) = reply_to {
                    let batches = outcomes.into_iter().map(|(batch, _)| batch).collect();
                    address.send(&ControlMessage::OutcomeAck(batches), context.host);
                }
            }
            ControlMessage::OutcomeAck(batches) => {
                for takeover in &mut self.standby.takeovers {
                    batches
                        .iter()
                        .for_each(|it| takeover.handle_outcome_ack(*it));
                }
            }
            _ => return None,
        }
        Some(())
    }
}
