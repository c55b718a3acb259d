//! What a standby does with the vote: it fences the owner at every router, runs its connections, and
//! ends its handoffs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_peer::{Priority, RetryTimer};
use quic_handoff_routing::{Endpoint, MemberState, MemberTable};
use quic_handoff_types::{Instant, WorkerId, timing};

use crate::context::{Context, HandoffEvent, Host};
use crate::control::{Address, ControlMessage, Fence, OutcomeQuery};
use crate::handoffs::{BatchId, HandoffRecords};
use crate::lease::GrantedLease;
use crate::timing::{ISOLATION_TIMEOUT, MIN_PROBE_DURATION, SUCCESSOR_TIMEOUT};

/// That many fit in a datagram at the smallest MTU.
const MAX_OUTCOMES_PER_MESSAGE: usize = 24;

pub(crate) struct Takeover<Store> {
    fence: Fence,
    /// The connections that wait only for the fence and for their turn.
    stores: Vec<Store>,
    /// The connections of each batch that the owner has committed, and its target.
    in_doubt: BTreeMap<BatchId, (WorkerId, Store)>,
    /// The source of each batch that the owner had prepared, and whether it has activated it.
    outcomes: BTreeMap<BatchId, (WorkerId, bool)>,
    /// Those whose source has not acknowledged the outcome.
    unreported: BTreeSet<BatchId>,
    /// The router workers that have not acknowledged the fence, and whether each one's router is live.
    unfenced: Vec<(Address, bool)>,
    /// The router processes that the fence is for. One that starts later gets it too.
    routers: Vec<Endpoint>,
    /// The owner's lease, and how much of it was left at the latest poll.
    lease: GrantedLease,
    lease_remainder: Duration,
    /// The nodes that may have drained to the owner, and have not acknowledged its replacement.
    uninformed: Vec<Address>,
    timer: RetryTimer,
    /// From this time on the connections run, whichever router is silent. It reads the fence before any
    /// reply when it resumes.
    fence_deadline: Instant,
    started_at: Instant,
    /// The log may lack the effects of the client packets that routers have sent since this time.
    replay_start: Instant,
}

impl<Store> Takeover<Store> {
    pub fn start<H: Host<Store = Store>>(
        context: &mut Context<'_, H>,
        fence: Fence,
        mut store: Store,
        handoffs: HandoffRecords,
        replay_start: Instant,
    ) -> Self {
        // This worker may be the other side of a handoff, and then has entries for the same connections.
        (context.host).report_handoff_event(HandoffEvent::SourceReplaced(fence.owner.id));
        for (&batch, &(source, is_activated)) in &handoffs.incoming {
            if source == context.local.id {
                (context.host).report_handoff_event(HandoffEvent::Outcome(batch, is_activated));
            }
        }
        let in_doubt = (handoffs.outgoing.into_iter()).map(|(batch, (target, keys))| {
            (batch, (target, context.host.split_store(&mut store, &keys)))
        });
        let in_doubt = in_doubt.collect();
        let timeout = context.channel.get_site_retry_timeout();
        let mut takeover = Self {
            fence,
            stores: vec![store],
            in_doubt,
            unreported: handoffs.incoming.keys().copied().collect(),
            outcomes: handoffs.incoming,
            unfenced: Vec::new(),
            routers: Vec::new(),
            lease: GrantedLease::default(),
            lease_remainder: Duration::ZERO,
            uninformed: Vec::new(),
            timer: RetryTimer::start(context.now, timeout, Priority::Urgent),
            fence_deadline: context.now + MIN_PROBE_DURATION.max(3 * timeout),
            started_at: context.now,
            replay_start,
        };
        takeover.add_routers(context.host.members());
        takeover.send_messages(context);
        takeover
    }

    /// Adds the routers of `members` that are new to `unfenced`, and returns whether there are any.
    fn add_routers(&mut self, members: &MemberTable) -> bool {
        let count = self.routers.len();
        for (endpoint, is_reachable) in members.iter_router_processes() {
            if !self.routers.contains(&endpoint) {
                self.routers.push(endpoint);
                (self.unfenced).extend((0..endpoint.worker_count).map(|worker_index| {
                    let address = Address {
                        endpoint,
                        worker_index,
                    };
                    (address, is_reachable)
                }));
            }
        }
        self.routers.len() > count
    }

    /// Runs no connection before the end of `lease`, unless its holder is proven dead.
    pub fn await_lease<H: Host>(&mut self, context: &Context<'_, H>, lease: GrantedLease) {
        let is_dead = (context.host.members()).is_proven_dead(self.fence.owner.incarnation);
        self.lease = if is_dead {
            GrantedLease::default()
        } else {
            lease
        };
        self.lease_remainder = self.lease.measure_remainder(context.running_time);
    }

    /// Tells the nodes that have handed connections to the owner that those have survived it.
    pub fn inform_sources<H: Host>(&mut self, context: &mut Context<'_, H>) {
        let sources = BTreeSet::from_iter(self.outcomes.values().map(|it| it.0.server_id));
        let nodes = (context.host.members().nodes().iter())
            .filter(|it| it.state != MemberState::Serving || sources.contains(&it.server_id))
            .filter(|it| it.endpoint.incarnation != self.fence.owner.incarnation);
        self.uninformed = Vec::from_iter(nodes.map(|node| Address {
            endpoint: node.endpoint,
            worker_index: 0,
        }));
        self.send_replacements(context);
    }

    pub fn handle_replacement_ack(&mut self, fence: Fence, node: Address) {
        if fence == self.fence {
            self.uninformed.retain(|address| *address != node);
        }
    }

    fn send_replacements<H: Host>(&self, context: &mut Context<'_, H>) {
        let (fence, Some(reply_to)) = (self.fence, context.get_address()) else {
            return;
        };
        for &node in &self.uninformed {
            let message = ControlMessage::Replacement {
                fence,
                node,
                reply_to,
            };
            node.send(&message, context.host);
        }
    }

    /// The stores whose connections do not run yet, each with whether they may.
    pub fn list_stores(&mut self, now: Instant) -> impl Iterator<Item = (&mut Store, bool)> {
        let is_fenced = self.is_fenced(now);
        (self.stores.iter_mut().map(move |store| (store, is_fenced)))
            .chain(self.in_doubt.values_mut().map(|(_, store)| (store, false)))
    }

    pub fn has_connections(&self) -> bool {
        !self.stores.is_empty() || !self.in_doubt.is_empty()
    }

    pub fn handle_fence_ack(&mut self, fence: Fence, router: Address) {
        if fence == self.fence {
            self.unfenced.retain(|(address, _)| *address != router);
        }
    }

    /// Whether the replaced owner has activated `batch`, if it had prepared it. It never will now.
    pub fn find_outcome(&self, batch: BatchId) -> Option<bool> {
        self.outcomes.get(&batch).map(|outcome| outcome.1)
    }

    pub fn handle_outcome(&mut self, batch: BatchId, is_activated: bool) {
        let in_doubt = self.in_doubt.remove(&batch);
        (self.stores).extend(in_doubt.filter(|_| !is_activated).map(|it| it.1));
    }

    pub fn handle_outcome_ack(&mut self, batch: BatchId) {
        self.unreported.remove(&batch);
    }

    /// Returns whether the takeover must be kept.
    pub fn poll<H: Host<Store = Store>>(&mut self, context: &mut Context<'_, H>) -> bool {
        let age = context.now - self.started_at;
        self.lease_remainder = self.lease.measure_remainder(context.running_time);
        if age >= SUCCESSOR_TIMEOUT {
            self.uninformed.clear();
        }
        if self.is_fenced(context.now)
            && ((self.stores).pop_if(|store| context.host.promote_replicas(store))).is_some()
        {
            tracing::info!(owner = %self.fence.owner.id, duration = ?age, "the replicas have been promoted");
        }
        if age >= timing::MAX_IN_DOUBT_TIMEOUT {
            self.in_doubt.clear();
            self.unreported.clear();
        }
        if self.add_routers(context.host.members()) {
            let timeout = context.channel.get_site_retry_timeout();
            self.timer = RetryTimer::start(context.now, timeout, Priority::Urgent);
            self.send_messages(context);
        }
        if self.has_messages() && self.timer.poll(context.now, context.host).is_some() {
            let routers = context.host.members().iter_router_processes();
            (self.unfenced).retain(|(it, _)| routers.clone().any(|router| router.0 == it.endpoint));
            drop(routers);
            self.send_replacements(context);
            self.send_messages(context);
        }
        self.has_connections() || age < ISOLATION_TIMEOUT
    }

    pub fn next_timeout(&self, now: Instant) -> Instant {
        let timeout = match self.has_messages() {
            true => self.timer.due_at,
            false => Instant::NEVER,
        };
        match self.stores.is_empty() {
            true => timeout,
            false if self.is_fenced(now) => now,
            false if !self.lease_remainder.is_zero() => timeout.min(now + self.lease_remainder),
            false => timeout.min(self.fence_deadline),
        }
    }

    fn is_fenced(&self, now: Instant) -> bool {
        self.lease_remainder.is_zero()
            && (now >= self.fence_deadline || self.unfenced.iter().all(|(_, is_live)| !is_live))
    }

    fn has_messages(&self) -> bool {
        !(self.unfenced.is_empty()
            && self.in_doubt.is_empty()
            && self.unreported.is_empty()
            && self.uninformed.is_empty())
    }

    /// Sends every message that has had no answer.
    fn send_messages<H: Host>(&self, context: &mut Context<'_, H>) {
        let (fence, Some(reply_to)) = (self.fence, context.get_address()) else {
            return;
        };
        for &(router, _) in &self.unfenced {
            let message = ControlMessage::Fence {
                fence,
                router,
                reply_to,
                replay_duration: context.now - self.replay_start,
            };
            router.send(&message, context.host);
        }
        for (&batch, &(target, _)) in &self.in_doubt {
            let query = ControlMessage::OutcomeQuery(OutcomeQuery {
                batch,
                target,
                reply_to,
            });
            // A move between two workers of the lost node has no target left. A router knows its successor.
            let routers = context.host.members().routers();
            let index = usize::from(self.timer.attempt).checked_rem(routers.len());
            let router = index.map(|index| Address {
                endpoint: routers[index],
                worker_index: 0,
            });
            for address in context.find_address(target).into_iter().chain(router) {
                address.send(&query, context.host);
            }
        }
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for batch in &self.unreported {
            let (source, is_activated) = self.outcomes[batch];
            (reports.entry(source).or_default()).push((*batch, is_activated));
        }
        for (source, outcomes) in reports {
            let Some(address) = context.find_address(source) else {
                continue;
            };
            for outcomes in outcomes.chunks(MAX_OUTCOMES_PER_MESSAGE) {
                let message = ControlMessage::Outcomes(outcomes.to_vec(), Some(reply_to));
                address.send(&message, context.host);
            }
        }
    }
}
