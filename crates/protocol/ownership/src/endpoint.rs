//! The entry point of the crate.

use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId};

use crate::confirmation::answer_confirmation_query;
use crate::context::{Context, Shared};
use crate::directory::{Listings, WorkerDirectory};
use crate::link::Links;
use crate::lookup::{Lookups, Search, answer_query};
use crate::message::{Kind, Message};
use crate::offer::MAX_OFFER_COUNT;
use crate::redirect::Redirects;
use crate::source::Source;
use crate::target::Target;
use crate::{
    Capacity, Config, ConfirmationStatus, DrainStatus, GroupPriority, Host, LoadBoard, Member,
    Route, Statistics, TableSizes,
};

const MIN_MESSAGE_SIZE: usize = 512;

/// One worker's handoffs in both directions, its redirects and its lookups.
///
/// Call [`poll`](Self::poll) after any other method that takes `&mut self`, and at
/// [`next_timeout`](Self::next_timeout). `P`, `F` and `R` are the [`Host`]'s types of a held client
/// packet, a frozen connection and a prepared one.
pub struct HandoffEndpoint<P, F = (), R = ()> {
    shared: Shared,
    source: Source<F>,
    target: Target<R>,
    lookups: Lookups<P>,
    /// Where the next poll moves the stranded connections.
    stranded_target: Option<ServerId>,
    next_timeout: Instant,
}

impl<P, F, R> HandoffEndpoint<P, F, R> {
    /// Creates the endpoint of worker `local`. It accepts handoffs once it has a link.
    ///
    /// # Panics
    ///
    /// If `config.max_message_size` is under 512 bytes.
    pub fn new(local: WorkerId, mut config: Config, random: Random) -> Self {
        assert!(
            config.max_message_size >= MIN_MESSAGE_SIZE,
            "max_message_size {} must be at least {MIN_MESSAGE_SIZE}",
            config.max_message_size
        );
        config.worker_count = config.worker_count.max(1);
        config.max_batch_count = config.max_batch_count.clamp(1, MAX_OFFER_COUNT);
        config.max_batch_bytes = config.max_batch_bytes.max(1);
        Self {
            shared: Shared {
                local,
                random,
                links: Links::new(local, config.max_message_size),
                redirects: Redirects::new(config.redirect_lifetime),
                confirmations: Default::default(),
                arrivals: Default::default(),
                statistics: Statistics::default(),
                listings: Listings::new(
                    WorkerDirectory::default(),
                    local.index,
                    config.worker_count,
                ),
                drain_duration: Duration::ZERO,
                pace_deadline: Instant::NEVER,
                group_priority: GroupPriority::default(),
                capacity: Capacity::new(LoadBoard::default(), local.index, config.worker_count),
                config,
            },
            source: Source::new(),
            target: Target::new(),
            lookups: Lookups::new(),
            stranded_target: None,
            next_timeout: Instant::NEVER,
        }
    }

    /// Sets the live nodes that lookups ask, including this one.
    pub fn set_members(&mut self, members: &[Member]) {
        self.lookups
            .set_members(members, &mut self.shared.redirects);
        self.source.retransmit_commits();
        self.request_poll();
    }

    /// Repeats the pending and the failed lookups, because another process has a member's server ID.
    pub fn restart_lookups(&mut self) {
        self.lookups.restart_queries();
        self.request_poll();
    }

    /// Stops waiting for the targets that are proven dead: a frozen batch resumes, and a committed
    /// one is lost. `has_dead_target` tells whether a frozen or committed connection has one.
    pub fn handle_target_deaths(&mut self, has_dead_target: impl Fn(ConnectionKey) -> bool) {
        self.source.expire_batches(has_dead_target);
        self.request_poll();
    }

    /// Adds or replaces the link to a node. `key` must be known only to these two processes.
    pub fn add_link(&mut self, now: Instant, peer: ServerId, worker_count: u8, key: &[u8; 32]) {
        self.shared.links.add(now, peer, worker_count, key);
        self.request_poll();
    }

    /// Names the process behind the link to `peer`, for [`ConfirmationStatus::processes`].
    pub fn set_peer_process(&mut self, peer: ServerId, process_id: u64) {
        self.shared.confirmations.set_process(peer, process_id);
    }

    /// Starts no more handoffs to a node. Those in flight continue until the key expires.
    pub fn remove_link(&mut self, now: Instant, peer: ServerId) {
        self.shared.links.remove(now, peer);
        self.request_poll();
    }

    /// When each node last sent a message under a link key that this worker lacks. An interrupted
    /// dial leaves its new key at one end only, and the link then works again only after another.
    pub fn get_unknown_link_times(&self) -> &std::collections::BTreeMap<ServerId, Instant> {
        &self.shared.links.unknown_link_times
    }

    /// Sets whether the worker takes connections. `false` also revokes the credit that it has
    /// granted, but batches that are already prepared can still be activated.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        self.target.is_refusing = !is_accepting;
    }

    /// Joins a new worker with the others of its node, which use the same `board` and `directory`.
    pub fn join_node(&mut self, board: LoadBoard, directory: WorkerDirectory) {
        let shared = &mut self.shared;
        let (index, worker_count) = (shared.local.index, shared.config.worker_count);
        shared.capacity = Capacity::new(board, index, worker_count);
        shared.listings = Listings::new(directory, index, worker_count);
    }

    /// Reports that the worker has handled all client packets that arrived before `watermark`.
    /// While that is far in the past, the worker takes no more connections, and drains slower.
    #[inline]
    pub fn set_input_watermark(&mut self, watermark: Instant) {
        self.shared.capacity.input_watermark = Some(watermark);
    }

    /// What the worker carries and has spare.
    pub fn capacity(&self) -> &Capacity {
        &self.shared.capacity
    }

    /// Takes the worker's measurements.
    #[inline]
    pub fn capacity_mut(&mut self) -> &mut Capacity {
        &mut self.shared.capacity
    }

    /// Starts to move every connection, or `limit` of them, and resets the [`DrainStatus`]. A
    /// target is used once it has a link. The drain also moves later arrivals until it is cancelled.
    pub fn start_drain(&mut self, now: Instant, targets: &[ServerId], limit: Option<usize>) {
        self.source.start_drain(now, limit);
        self.shared.confirmations.start_drain();
        self.set_targets(targets);
    }

    /// Spreads the next drain over `duration`, unless [`Config::drain_duration`] is longer.
    pub fn set_drain_duration(&mut self, duration: Duration) {
        self.shared.drain_duration = duration;
    }

    /// Shortens the time over which a drain is spread, so that it ends by `deadline`. Spare capacity
    /// still limits its pace.
    pub fn set_pace_deadline(&mut self, deadline: Instant) {
        self.shared.pace_deadline = deadline;
    }

    /// Restricts what a drain queues from now on, and where it sends it.
    pub fn set_group_priority(&mut self, priority: GroupPriority) {
        self.shared.group_priority = priority;
        self.source.handle_arrival();
    }

    /// Sets [`Config::limit_divisor`].
    pub fn set_limit_divisor(&mut self, divisor: usize) {
        self.shared.config.limit_divisor = divisor;
    }

    /// Whether the worker drains, or has a batch that is planned, frozen or in doubt.
    pub fn is_moving_connections(&self) -> bool {
        !self.source.is_idle() || self.source.has_planned_moves()
    }

    /// Replaces the targets of the drain.
    pub fn set_targets(&mut self, targets: &[ServerId]) {
        let mut targets = targets.to_vec();
        targets.retain(|target| *target != self.shared.local.server_id);
        self.source.set_targets(targets);
        self.request_poll();
    }

    /// Moves the group `key` ahead of the drain's configured pace, if it is queued. A join waits for it.
    pub fn prioritize_group(&mut self, key: ConnectionKey) {
        self.source.prioritize_group(key);
    }

    /// Freezes no more connections. Batches that are already frozen continue.
    pub fn cancel_drain(&mut self) {
        self.pause_drain();
        self.shared.confirmations.end_drain();
    }

    /// Like [`cancel_drain`](Self::cancel_drain), but the moved connections are still followed, and the
    /// next [`start_drain`](Self::start_drain) keeps their results.
    pub fn pause_drain(&mut self) {
        self.source.cancel_drain();
        self.shared.drain_duration = Duration::ZERO;
        self.request_poll();
    }

    /// Notes that a client of another worker has confirmed `target`. `families` says whether any IPv4 and
    /// any IPv6 client has.
    pub fn trust_target(&mut self, (target, families): (ServerId, [bool; 2])) {
        self.shared.confirmations.trust_target(target, families);
        self.request_poll();
    }

    /// Lists the targets that client packets are known to reach. A connection that any other returns
    /// for a test gets [`Host::force_id_rotation`].
    pub fn set_reached_targets(&mut self, targets: Vec<ServerId>) {
        self.shared.confirmations.reached_targets = targets;
    }

    /// Asks for the moved connections back whose confirmation is overdue. This and the next two
    /// methods need a node that the site does not take for drained.
    pub fn allow_returns(&mut self, now: Instant) {
        self.shared.confirmations.allow_returns(now);
        self.request_poll();
    }

    /// Asks `target` for each connection of this drain back whose client does not acknowledge it.
    pub fn reject_target(&mut self, now: Instant, target: ServerId) {
        self.shared.confirmations.reject_target(now, target);
        self.request_poll();
    }

    /// Asks `target` for the last `count` connections back that this drain moved there.
    pub fn recall_connections(&mut self, now: Instant, target: ServerId, count: usize) {
        self.shared.confirmations.recall_latest(now, target, count);
        self.request_poll();
    }

    /// Excludes the clients that are silent now from [`ConfirmationStatus::newly_silent_count`].
    pub fn record_silent_clients(&mut self) {
        self.shared.confirmations.is_silence_survey_due = true;
        self.request_poll();
    }

    /// Has a sample of the drain's confirmed clients acknowledge their targets again. The result is in
    /// [`ConfirmationStatus::reconfirmation_counts`].
    pub fn reconfirm_clients(&mut self, now: Instant) {
        self.shared.confirmations.reconfirm_clients(now);
        self.request_poll();
    }

    /// Makes one attempt to move the connections in [`ConfirmationStatus::stranded_count`].
    pub fn move_stranded_connections(&mut self, target: ServerId) {
        self.stranded_target = Some(target);
        self.request_poll();
    }

    /// Makes one attempt to move `keys` to `worker`, apart from any drain.
    /// It skips those that cannot freeze now, and does nothing without a link.
    pub fn move_connections<H: Host<Packet = P, Frozen = F, Prepared = R>>(
        &mut self,
        now: Instant,
        worker: WorkerId,
        keys: &[ConnectionKey],
        host: &mut H,
    ) {
        let shared = &mut self.shared;
        let needs_confirmation = worker.server_id != shared.local.server_id;
        let context = &mut Context { now, host, shared };
        (self.source).move_connections(context, worker, keys, needs_confirmation);
        self.request_poll();
    }

    /// Sends `bytes` once, encrypted, to [`Host::handle_mail`] of `worker`, if that has a link.
    pub fn send_mail(
        &mut self,
        now: Instant,
        worker: WorkerId,
        bytes: &[u8],
        host: &mut impl Host,
    ) {
        let shared = &mut self.shared;
        if let Some(peer) = shared.links.get_peer(worker) {
            Context { now, host, shared }.send(peer, Route::Direct, &Message::Mail(bytes));
        }
    }

    /// Stops waiting for the confirmations of the targets that are proven dead.
    pub fn abandon_confirmations(&mut self, is_dead: impl Fn(ServerId) -> bool) {
        self.shared.confirmations.abandon_targets(is_dead);
    }

    /// What the clients of the latest drain have confirmed.
    pub fn get_confirmation_status(&self) -> ConfirmationStatus {
        let mut status = self.shared.confirmations.get_status(&self.shared.arrivals);
        if self.source.is_drain_limited() {
            let join_count = self.shared.confirmations.count_pending_joins();
            status.unsettled_count = status.unsettled_count.saturating_sub(join_count);
        }
        status
    }

    /// Handles a peer message. `origin` must be authenticated as a member of the site.
    pub fn handle_message<H: Host<Packet = P, Frozen = F, Prepared = R>>(
        &mut self,
        now: Instant,
        origin: WorkerId,
        message: &[u8],
        host: &mut H,
    ) {
        self.shared.links.remove_expired(now);
        if self.dispatch_message(now, origin, message, host).is_none() {
            self.shared.statistics.rejected_message_count += 1;
        }
        self.request_poll();
    }

    fn dispatch_message<H: Host<Packet = P, Frozen = F, Prepared = R>>(
        &mut self,
        now: Instant,
        origin: WorkerId,
        message: &[u8],
        host: &mut H,
    ) -> Option<()> {
        let Self {
            shared,
            source,
            target,
            lookups,
            ..
        } = self;
        let context = &mut Context { now, host, shared };
        let (peer, plaintext) = match Kind::split_prefix(message)? {
            (Kind::Query, body) => return answer_query(context, origin, body),
            (Kind::Answer, body) => return lookups.handle_answer(context, origin, body),
            (Kind::Sealed, body) => context.shared.links.open(now, origin, body)?,
        };
        match Message::decode(&plaintext)? {
            Message::Request(request) => target.handle_request(context, peer, request),
            Message::Credit(credit) => source.handle_credit(context, peer, credit),
            Message::Fragment(fragment) => target.handle_fragment(context, &fragment, false),
            Message::Parity(parity) => target.handle_fragment(context, &parity, true),
            Message::FragmentAck(ack) => source.handle_fragment_ack(context, &ack),
            Message::Chunk(chunk) => target.handle_chunk(context, &chunk),
            Message::ChunkAck(ack) => source.handle_chunk_ack(context, peer, &ack),
            Message::Ready {
                preparation,
                attempt,
                verdicts,
            } => {
                source.handle_ready(context, peer, preparation, attempt, verdicts);
            }
            Message::Commit(commit) => {
                if target.handle_commit(context, peer, commit) {
                    source.handle_arrival();
                }
            }
            Message::Done(done) => source.handle_done(context, done),
            Message::Release {
                preparation,
                attempt,
            } => {
                source.handle_release(context, peer, preparation, attempt);
            }
            Message::Mail(bytes) => context.host.handle_mail(origin, bytes),
            Message::Abort(handoff_id) => target.handle_abort(context, handoff_id),
            Message::Query(query) => {
                let recalled_keys =
                    answer_confirmation_query(context, peer, query, |key| source.is_in_batch(key));
                source.move_connections(context, origin, &recalled_keys, false);
            }
            Message::Report(report) => context.shared.confirmations.handle_report(now, report),
        }
        Some(())
    }

    /// Does the work that is due, within a bound on CPU time. It returns at once if there is none.
    #[inline]
    pub fn poll<H: Host<Packet = P, Frozen = F, Prepared = R>>(
        &mut self,
        now: Instant,
        host: &mut H,
    ) {
        if now < self.next_timeout {
            return;
        }
        self.shared.links.remove_expired(now);
        let shared = &mut self.shared;
        let context = &mut Context { now, host, shared };
        self.target.poll(context, &mut self.source);
        let mut confirmations = std::mem::take(&mut context.shared.confirmations);
        confirmations.poll(context);
        context.shared.confirmations = confirmations;
        context.shared.arrivals.poll(context.now, context.host);
        if let Some(server_id) = self.stranded_target.take()
            && let Some(worker_count) = context.shared.links.get_worker_count(server_id)
        {
            let index = context.shared.local.index % worker_count;
            let keys = Vec::from_iter(context.shared.arrivals.stranded_keys.iter().copied());
            (self.source).move_connections(context, WorkerId { server_id, index }, &keys, false);
        }
        self.source.poll(context);
        self.lookups.poll(context);
        context.shared.redirects.poll(now);
        context.shared.listings.poll(now, |key| {
            context.host.get_epoch(key).is_some()
                || context.shared.redirects.get(now, key).is_some()
        });
        self.next_timeout = (self.source.next_timeout(context.now))
            .min(self.target.next_timeout())
            .min(self.shared.confirmations.next_timeout())
            .min(self.shared.arrivals.next_timeout())
            .min(self.lookups.next_timeout())
            .min(self.shared.listings.next_timeout())
            .min(self.shared.links.next_timeout())
            .min(self.shared.redirects.next_timeout());
    }

    fn request_poll(&mut self) {
        self.next_timeout = Instant::default();
    }

    /// When [`poll`](Self::poll) has work. It can be in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    /// Notes that a node has drained or restarted, so that it waits for no RELEASE from this worker.
    pub fn handle_source_departure(&mut self, now: Instant, server_id: ServerId) {
        self.target.handle_source_departure(now, server_id);
    }

    /// Whether no batch is frozen, in doubt or prepared, and no packet waits for a lookup.
    pub fn is_idle(&self) -> bool {
        self.source.is_idle() && self.target.is_idle() && self.lookups.is_empty()
    }

    /// Whether a batch has this worker's credit, or is frozen, prepared or in doubt.
    pub fn is_handoff_in_progress(&self) -> bool {
        !self.source.is_idle() || self.is_awaiting_source()
    }

    /// Whether an incoming handoff has credit, and no outcome yet.
    pub fn is_awaiting_source(&self) -> bool {
        !self.target.is_idle() || self.target.has_reservations()
    }

    /// The progress of the latest drain.
    pub fn drain_status(&self) -> &DrainStatus {
        self.source.drain_status()
    }

    /// Counters since the worker started.
    pub fn statistics(&self) -> &Statistics {
        &self.shared.statistics
    }

    /// The current size of each table.
    pub fn measure_tables(&self) -> TableSizes {
        TableSizes {
            redirects: self.shared.redirects.count_entries(),
            lookups: self.lookups.count_entries(),
            links: self.shared.links.count_entries(),
            outcomes: self.target.count_outcomes(),
        }
    }

    /// Where to forward a packet for a connection that is not on this worker.
    #[inline]
    pub fn get_redirect(&self, now: Instant, key: ConnectionKey) -> Option<WorkerId> {
        Some(self.shared.redirects.get(now, key)?.owner)
    }

    /// The route by which the owner that [`get_redirect`](Self::get_redirect) names was reached.
    #[inline]
    pub fn get_redirect_route(&self, now: Instant, key: ConnectionKey) -> Route {
        self.shared
            .redirects
            .get(now, key)
            .map_or(Route::Direct, |redirect| redirect.route)
    }

    /// Drops a redirect that is stale, as a packet with many hops shows. No lookup then accepts an older one.
    pub fn forget_redirect(&mut self, key: ConnectionKey) {
        self.shared.redirects.forget_owner(key);
    }

    /// Holds a packet of `size` bytes and asks the site who owns `key`. The packet returns through
    /// [`Host::forward_packet`], unless it exceeds [`Config::packet_lifetime`] or
    /// [`Config::max_lookup_bytes`] before an owner answers.
    pub fn hold_for_lookup(&mut self, now: Instant, key: ConnectionKey, packet: P, size: usize) {
        self.hold_for_search(now, key, Search::default(), packet, size);
    }

    /// Whether a packet is held for a lookup, also for one that has failed.
    pub fn has_lookup_packets(&self) -> bool {
        self.lookups.has_packets()
    }

    /// Removes those packets, so that another node can hold them. Each connection's are in order of
    /// arrival. Packets that were answered with a stateless reset are discarded.
    pub fn take_lookup_packets(&mut self) -> Vec<P> {
        self.lookups.take_packets()
    }

    /// The [`Search::id`] of some lookups that have long found no owner.
    pub fn list_unresolved_ids(&self) -> Vec<(WorkerId, u32)> {
        self.lookups.list_overdue_ids()
    }

    /// Like [`hold_for_lookup`](Self::hold_for_lookup), but `search` says whom to ask.
    pub fn hold_for_search(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        search: Search,
        packet: P,
        size: usize,
    ) {
        (self.lookups).hold(now, (key, search), (packet, size), &mut self.shared);
        self.next_timeout = self.next_timeout.min(self.lookups.next_timeout());
    }

    /// Asks the site who owns `key`. [`get_redirect`](Self::get_redirect) then has the answer.
    pub fn start_lookup(&mut self, now: Instant, key: ConnectionKey) {
        let is_new = self.lookups.start_lookup(now, key, Search::default());
        self.shared.statistics.lookup_count += u64::from(is_new);
        self.next_timeout = self.next_timeout.min(self.lookups.next_timeout());
    }
}
