//! Runs the protocols that one worker speaks with others: it passes each message to its protocol, and
//! polls them in order.

use quic_handoff_health::{
    self as health, ConfirmationStatus, Departure, HealthMonitor, SourceLoad,
};
use quic_handoff_locator::{LocatorConfig, LocatorHost, OwnerLocator};
use quic_handoff_peer::{Kind, Peer, PeerChannel, Protocol};
use quic_handoff_types::{ConnectionKey, Instant, Random, SecretBytes, ServerId, WorkerId};

use crate::config::Config;
use crate::context::Context;
use crate::deferral;
use crate::endpoint::{self, HandoffEndpoint};
use crate::host::{SourceHost, TargetHost};
use crate::machine::Preparation;
use crate::reason::{MoveReason, MoveRequest};
use crate::source::Source;
use crate::statistics::TableSizes;
use crate::target::Target;

const MIN_MESSAGE_SIZE: usize = 512;

/// The protocols of one worker. Call [`poll`](Self::poll) at [`next_timeout`](Self::next_timeout),
/// which any change of a protocol can advance.
///
/// `P`, `F` and `R` are the host's types of a held client packet, a frozen connection and a prepared one.
pub struct ProtocolStack<P, F = (), R = ()> {
    /// The link keys and the path estimates.
    pub channel: PeerChannel,
    /// Redirects and lookups.
    pub locator: OwnerLocator<P>,
    /// The clients' confirmations of their targets.
    pub health: HealthMonitor,
    /// Handoffs in both directions.
    pub handoff: HandoffEndpoint<F, R>,
    random: Random,
    /// Where the next poll moves the arrived connections whose clients this worker does not reach.
    unreached_arrival_target: Option<ServerId>,
    /// The earliest timeout of `handoff` and `health` at the end of the latest poll.
    next_timeout: Instant,
}

/// A worker that implements the host of every protocol.
pub trait Host<P, F, R>:
    LocatorHost<Packet = P> + SourceHost<Frozen = F> + TargetHost<Prepared = R>
{
}

impl<P, F, R, H> Host<P, F, R> for H where
    H: LocatorHost<Packet = P> + SourceHost<Frozen = F> + TargetHost<Prepared = R>
{
}

impl<P, F, R> ProtocolStack<P, F, R> {
    /// Creates the protocols of the worker `local`. It accepts handoffs once it has a link.
    ///
    /// # Panics
    ///
    /// If `config.max_message_size` is under 512 bytes.
    pub fn new(
        local: WorkerId,
        config: Config,
        locator_config: LocatorConfig,
        random: Random,
    ) -> Self {
        let (worker_count, max_message_size) =
            (config.worker_count.max(1), config.max_message_size);
        assert!(
            max_message_size >= MIN_MESSAGE_SIZE,
            "max_message_size {max_message_size} must be at least {MIN_MESSAGE_SIZE}"
        );
        Self {
            channel: PeerChannel::new(local, max_message_size),
            locator: OwnerLocator::new(local, worker_count, max_message_size, locator_config),
            health: HealthMonitor::default(),
            handoff: HandoffEndpoint::new(local, config),
            random,
            unreached_arrival_target: None,
            next_timeout: Instant::NEVER,
        }
    }

    /// Adds or replaces the link to `peer`, which a waiting drain then uses.
    pub fn add_link(&mut self, now: Instant, peer: ServerId, worker_count: u8, key: &[u8; 32]) {
        self.channel.add_link(now, peer, worker_count, key);
        self.handoff.needs_poll = true;
    }

    /// Starts no more handoffs to `peer`. Those in flight continue until the key expires.
    pub fn remove_link(&mut self, now: Instant, peer: ServerId) {
        self.channel.remove_link(now, peer);
        self.handoff.needs_poll = true;
    }

    /// Starts to move every connection, or `limit` of them, and resets the drain's status. A target is
    /// used once it has a link. The drain also moves later arrivals until it is cancelled.
    pub fn start_drain(&mut self, now: Instant, targets: &[ServerId], limit: Option<usize>) {
        self.handoff.source.start_drain(now, limit);
        self.health.start_drain();
        self.handoff.set_targets(targets);
    }

    /// Freezes no more connections. Batches that are already frozen continue.
    pub fn cancel_drain(&mut self) {
        self.handoff.pause_drain();
        self.health.end_drain();
    }

    /// Requests the moves of the connections of [`ConfirmationStatus::unreached_arrival_count`].
    pub fn move_unreached_arrivals(&mut self, target: ServerId) {
        self.unreached_arrival_target = Some(target);
        self.handoff.needs_poll = true;
    }

    /// Ends a batch of this worker with the outcome that its target's successor reports.
    pub fn handle_outcome(
        &mut self,
        now: Instant,
        (preparation, is_activated): (Preparation, bool),
        host: &mut impl Host<P, F, R>,
    ) {
        self.handoff.needs_poll = true;
        let (context, source, _) = &mut self.borrow_handoff(now, host);
        source.handle_outcome(context, preparation, is_activated);
    }

    /// Ends an incoming batch whose source has been replaced. Returns whether it has been activated,
    /// unless that is unknown. If it has not, it never will be.
    pub fn settle_batch(
        &mut self,
        now: Instant,
        preparation: Preparation,
        host: &mut impl Host<P, F, R>,
    ) -> Option<bool> {
        self.handoff.needs_poll = true;
        let (context, _, target) = &mut self.borrow_handoff(now, host);
        target.settle_batch(context, preparation)
    }

    /// Releases the batches that are prepared for `source`.
    pub fn release_batches(
        &mut self,
        now: Instant,
        source: WorkerId,
        host: &mut impl Host<P, F, R>,
    ) {
        self.handoff.needs_poll = true;
        let (context, _, target) = &mut self.borrow_handoff(now, host);
        target.release_batches(context, |it| it == source);
    }

    /// Gives up the batches for which a standby that has replaced this worker now answers.
    pub fn disown_batches(&mut self, now: Instant, host: &mut impl Host<P, F, R>) {
        self.handoff.needs_poll = true;
        let (context, source, target) = &mut self.borrow_handoff(now, host);
        source.disown_batches(now, &*context.host);
        target.disown_batches(context);
    }

    /// Reports the first packet, in either direction, after [`TargetHost::defer_arrival`].
    pub fn complete_arrival(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        host: &mut impl Host<P, F, R>,
    ) {
        deferral::complete_arrival(&mut self.borrow_handoff(now, host).0, key);
        self.next_timeout = self.next_timeout.min(self.health.next_timeout());
    }

    /// Handles a peer message. `origin` must be authenticated as a member of the site. Returns the
    /// plaintext if its protocol runs outside this stack.
    pub fn handle_message(
        &mut self,
        now: Instant,
        origin: WorkerId,
        message: &[u8],
        host: &mut impl Host<P, F, R>,
    ) -> Option<(Protocol, Peer, SecretBytes)> {
        self.channel.remove_expired(now);
        let result = self.dispatch_message(now, origin, message, host);
        self.handoff.shared.statistics.rejected_message_count += u64::from(result.is_none());
        self.handoff.needs_poll = true;
        result?
    }

    /// Returns `None` if `message` is rejected, and otherwise the result of [`Self::handle_message`].
    fn dispatch_message(
        &mut self,
        now: Instant,
        origin: WorkerId,
        message: &[u8],
        host: &mut impl Host<P, F, R>,
    ) -> Option<Option<(Protocol, Peer, SecretBytes)>> {
        let (peer, plaintext) = match Kind::split_prefix(message)? {
            (Kind::Sealed, body) => self.channel.open(now, origin, body)?,
            (kind, body) => {
                self.locator.handle_message(now, origin, kind, body, host)?;
                return Some(None);
            }
        };
        let (context, source, target) = &mut self.borrow_handoff(now, host);
        match Protocol::from_plaintext(&plaintext)? {
            Protocol::Handoff => {
                endpoint::handle_message(context, source, target, peer, &plaintext)?
            }
            Protocol::Health => {
                let find_departure = |key| match source.is_in_batch(key) {
                    true => Some(Departure::InDoubt),
                    false => (context.owners.get_redirect(now, key))
                        .filter(|it| it.owner.server_id == context.shared.local.server_id)
                        .map(|it| Departure::OnWorker(it.owner.index)),
                };
                let health_context = &mut health::Context {
                    now,
                    host: &mut *context.host,
                    channel: &mut *context.channel,
                };
                let recalled_keys = context.health.handle_message(
                    health_context,
                    peer,
                    &plaintext,
                    find_departure,
                )?;
                request_moves(context, source, MoveReason::Recall, origin, &recalled_keys);
            }
            protocol => return Some(Some((protocol, peer, plaintext))),
        }
        Some(None)
    }

    /// Does the work that is due, within a bound on CPU time. It returns at once if there is none.
    #[inline]
    pub fn poll(&mut self, now: Instant, host: &mut impl Host<P, F, R>) {
        if now < self.next_timeout() {
            return;
        }
        self.handoff.needs_poll = false;
        self.channel.remove_expired(now);
        let arrival_target = self.unreached_arrival_target.take();
        let (context, source, target) = &mut self.borrow_handoff(now, host);
        target.poll(context, source);

        let (now, shared) = (context.now, &context.shared);
        let load = SourceLoad {
            input_delay: shared.capacity.get_input_delay(now),
            is_close_imminent: shared.capacity.needs_reserve,
            is_idle: source.drain_status().is_finished,
        };
        let health_context = &mut health::Context {
            now,
            host: &mut *context.host,
            channel: &mut *context.channel,
        };
        context
            .health
            .poll(health_context, load, shared.config.refusal_timeout);
        if let Some(server_id) = arrival_target
            && let Some(worker_count) = context.channel.get_worker_count(server_id)
        {
            let index = context.shared.local.index % worker_count;
            let keys = context.health.list_unreached_keys();
            let worker = WorkerId { server_id, index };
            request_moves(context, source, MoveReason::UnreachedClient, worker, &keys);
        }

        source.poll(context);
        let now = context.now;
        let handoff_timeout = source.next_timeout(now).min(target.next_timeout());
        self.locator.poll(
            now,
            self.channel.get_site_retry_timeout(),
            &mut self.random,
            host,
        );
        self.next_timeout = handoff_timeout
            .min(self.health.next_timeout())
            .min(self.channel.next_timeout());
    }

    /// When [`poll`](Self::poll) has work. It can be in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        match self.handoff.needs_poll || self.health.needs_poll() {
            true => Instant::default(),
            false => self.next_timeout.min(self.locator.next_timeout()),
        }
    }

    /// Whether no batch is frozen, in doubt or prepared, and no packet waits for a lookup.
    pub fn is_idle(&self) -> bool {
        self.handoff.is_idle() && self.locator.is_idle()
    }

    /// What the clients of the latest drain have confirmed.
    pub fn get_confirmation_status(&self) -> ConfirmationStatus {
        let mut status = self.health.get_status();
        if self.handoff.source.is_drain_limited() {
            let join_count = self.health.count_pending_joins();
            status.unsettled_count = status.unsettled_count.saturating_sub(join_count);
        }
        status
    }

    /// The current size of each table.
    pub fn measure_tables(&self) -> TableSizes {
        TableSizes {
            redirects: self.locator.count_redirects(),
            lookups: self.locator.count_lookups(),
            links: self.channel.count_links(),
            outcomes: self.handoff.target.count_outcomes(),
        }
    }

    /// The two sides of the handoff protocol, and the arguments of a call into them.
    fn borrow_handoff<'a, H>(
        &'a mut self,
        now: Instant,
        host: &'a mut H,
    ) -> (Context<'a, H>, &'a mut Source<F>, &'a mut Target<R>) {
        self.channel.sending_worker_count = self.handoff.shared.config.get_limit_divisor();
        let context = Context {
            now,
            host,
            shared: &mut self.handoff.shared,
            random: &mut self.random,
            channel: &mut self.channel,
            owners: self.locator.cache_mut(),
            health: &mut self.health,
        };
        (context, &mut self.handoff.source, &mut self.handoff.target)
    }
}

/// Queues the moves of the connections `keys`, each with its group. Their requester repeats them.
fn request_moves<H: SourceHost>(
    context: &mut Context<'_, H>,
    source: &mut Source<H::Frozen>,
    reason: MoveReason,
    destination: WorkerId,
    keys: &[ConnectionKey],
) {
    for &key in keys {
        source.request_move(MoveRequest {
            unit: context.host.find_group(key).unwrap_or(key),
            reason,
            destination,
            deadline: context.now + context.shared.config.max_ready_timeout,
        });
    }
}
