//! Owns the subsystems of a worker, and runs them in order.

mod balancing;
mod command;
mod handoff_wait;
mod input;
mod local_moves;
mod pairs;
mod relief;
mod search;
mod shared;
mod status;

use std::ops::Range;

use quic_handoff_application::Application;
use quic_handoff_handoff::{LoadSample, ProtocolStack};
use quic_handoff_locator::LocatorConfig;
use quic_handoff_replication::machine::WorkerProcess;
use quic_handoff_routing::{SiteReceiver, SiteSender};
use quic_handoff_types::{Instant, Random};
use quic_handoff_worker_messages::Usage;
use rand::SeedableRng;

use self::balancing::Balancer;
use self::handoff_wait::HandoffWait;
use self::pairs::Pairs;
pub use self::search::Page;
pub use self::shared::NodeShared;
pub use self::status::ConnectionSummary;
use crate::admission::Admission;
use crate::config::WorkerConfig;
use crate::connections::{CompactionConfig, Core, CoreConfig};
use crate::egress::{CLOSED_WINDOW_POLL_INTERVAL, Egress};
use crate::groups::Groups;
use crate::ingress::{Ingress, PredecessorReceiver, UndeliveredPackets};
use crate::load::Deferrable;
use crate::output::Output;
use crate::replication::Effect;
use crate::transfer::{OwnerHistory, Protocols, Transfers, WorkerHost};

/// One thread's share of a node.
///
/// Its owner passes in a batch of datagrams and commands, calls [`poll`](Self::poll), and waits for
/// more input or for the deadline that `poll` returned.
pub struct Worker<A: Application> {
    core: Core<A>,
    admission: Admission,
    groups: Groups<A>,
    transfers: Transfers<A>,
    protocols: Protocols<A::State>,
    pairs: Pairs,
    handoff_wait: HandoffWait,
    undelivered: UndeliveredPackets,
    receiver: SiteReceiver,
    predecessor: PredecessorReceiver,
    command_count: u64,
    drain_close_count: u64,
    usage: Usage,
    balancer: Option<Balancer>,
    /// When the worker may next give connections away for its overload.
    next_relief_at: Instant,
    is_steered_by_id: bool,
    has_service_traffic: bool,
    last_service_packet: Option<Instant>,
    last_tunnel_packet: Option<Instant>,
    socket_watermark: Instant,
}

impl<A: Application> Worker<A> {
    /// Creates a worker that admits nothing until it gets `ConnectionCommand::SetAccepting`.
    pub fn new(now: Instant, config: WorkerConfig, application: A, mut random: Random) -> Self {
        let WorkerConfig { id, .. } = config;
        let worker_count = config.handoff.worker_count;
        let sender = SiteSender::new(config.site_keyring.clone(), config.site_mtu, &mut random)
            .for_worker(config.incarnation, id.index);
        // The liveness test keeps a silent client's connection for up to twice the idle timeout.
        let packet_lifetime = config.transport.idle_timeout.saturating_mul(2);
        let compaction = CompactionConfig {
            min_connection_count: config.handoff.min_deferring_drain_size,
            min_silence: config.handoff.min_compaction_silence,
        };
        let handoff_config = quic_handoff_handoff::Config {
            max_message_size: sender.max_peer_message_length(),
            ..config.handoff
        };
        let locator_config = LocatorConfig {
            packet_lifetime,
            ..LocatorConfig::default()
        };
        let mut protocols = ProtocolStack::new(
            id,
            handoff_config,
            locator_config,
            Random::from_rng(&mut random),
        );
        protocols.handoff.set_accepting(false);
        Self {
            protocols,
            pairs: Pairs::new(WorkerProcess {
                id,
                incarnation: config.incarnation,
            }),
            predecessor: PredecessorReceiver::new(config.site_keyring.clone(), id.index),
            receiver: SiteReceiver::new(config.site_keyring, config.incarnation, id.index),
            admission: Admission::new(worker_count),
            transfers: Transfers::new(
                application.describe(),
                OwnerHistory::new(id.server_id, config.incarnation, worker_count),
            ),
            groups: Groups::new(
                id,
                config.incarnation,
                worker_count,
                application.uses_groups(),
                &mut random,
            ),
            core: Core::new(
                now,
                CoreConfig {
                    id,
                    incarnation: config.incarnation,
                    limits: config.limits,
                    compaction,
                    transport: config.transport,
                    id_keyring: config.id_keyring,
                    packet_lifetime,
                },
                application,
                Egress::new(now, id, worker_count, config.reply_mode, sender),
                random,
            ),
            command_count: 0,
            drain_close_count: 0,
            usage: Usage::default(),
            undelivered: Default::default(),
            balancer: None,
            next_relief_at: Instant::NEVER,
            is_steered_by_id: false,
            has_service_traffic: false,
            last_service_packet: None,
            last_tunnel_packet: None,
            socket_watermark: Instant::NEVER,
            handoff_wait: HandoffWait::default(),
        }
    }

    /// The application that the worker runs.
    pub fn application(&self) -> &A {
        &self.core.application
    }

    /// Calls [`Application::handle_removed_nodes`].
    pub fn handle_removed_nodes(&mut self, server_ids: &[quic_handoff_types::ServerId]) {
        let no_connection = quic_handoff_types::ConnectionKey::from_bits(0);
        (self.core).count_panic(no_connection, |it| it.handle_removed_nodes(server_ids));
    }

    /// The number of connections, in any state.
    pub fn count_connections(&self) -> usize {
        self.core.table.len()
    }

    /// Whether a message from a peer may be what a frozen connection waits for.
    pub fn is_handoff_in_progress(&self) -> bool {
        self.protocols.handoff.is_handoff_in_progress()
    }

    /// Whether the controller should get a status now, without having asked for one: a link is missing.
    #[inline]
    pub fn take_status_request(&mut self) -> bool {
        self.protocols.channel.take_new_link_request()
    }

    /// The latest time for the next call of [`poll_handoffs`](Self::poll_handoffs).
    pub fn next_handoff_timeout(&self) -> Instant {
        (self.protocols.next_timeout()).min(self.pairs.replicator.next_timeout())
    }

    /// Ends an iteration of the owner's loop, after its output was passed to the kernel. It took
    /// `time`, and the next one is due at `deadline`.
    #[inline]
    pub fn finish_iteration(
        &mut self,
        time: Range<Instant>,
        deadline: Instant,
        output: &mut impl Output,
    ) {
        self.protocols
            .handoff
            .capacity_mut()
            .record_iteration(time.end);
        let core = &mut self.core;
        let state = (core.table.len(), core.run_queue.is_blocked);
        let sample = (core.meter).finish_iteration(time.clone(), deadline, state, output);
        (core.fair_queue).finish_iteration(
            time,
            self.socket_watermark,
            core.meter.may_be_starved(),
        );
        if let Some(sample) = sample {
            let sample = LoadSample {
                is_full: self.admission.count_free_slots(&self.core) == 0,
                queued_packet_count: self.count_queued_packets(),
                ..sample
            };
            self.protocols.handoff.capacity_mut().record_sample(sample);
            self.publish_share(&sample);
        }
    }

    /// Advances handoffs only. Calling it straight after the datagrams of the handoff channel, and
    /// before those of clients, shortens the freeze.
    pub fn poll_handoffs(&mut self, now: Instant, output: &mut impl Output) {
        self.acknowledge_logs(now, output);
        if now < self.protocols.next_timeout() {
            return;
        }
        let start = output.read_meter_clock();
        let (protocols, host) = &mut self.borrow_protocols(now, output);
        protocols.poll(now, host);
        (self.core.meter)
            .record_deferrable(Deferrable::Handoffs, output.read_meter_clock() - start);
    }

    /// Advances handoffs, fires timers, runs the application and sends all output. Returns the
    /// latest time for the next call.
    ///
    /// `is_descriptor_readable` is the state of [`Application::wake_descriptor`].
    pub fn poll(
        &mut self,
        now: Instant,
        is_descriptor_readable: bool,
        output: &mut impl Output,
    ) -> Instant {
        (self.core.egress).refill_budget(now, self.core.table.len());
        self.protocols.channel.congestion_delay = self.core.egress.congestion_delay;
        self.protocols.channel.remove_expired(now);
        self.balance_workers(now, output);
        self.relieve_worker(now, output);
        self.complete_resumed_arrivals(now, output);
        self.poll_handoffs(now, output);
        let (capacity, locator) = (self.protocols.handoff.capacity(), &self.protocols.locator);
        self.admission
            .serve_initials(&mut self.core, now, capacity, locator, output);
        let retry_timeout = self.protocols.channel.get_site_retry_timeout();
        self.borrow_ingress().poll_forwarder(now, retry_timeout);
        self.register_connections(now, output);
        self.undelivered
            .poll(&mut self.core, now, &mut self.protocols);
        let core = &mut self.core;
        self.transfers.owner_history.remove_stale(&core.table);
        core.handle_timeouts(now, output);
        core.schedule_admitted_probes();
        core.schedule_unvisited();
        let max_turn_count = match core.fair_queue.is_active() {
            true => core.start_slice(now, self.protocols.next_timeout() <= now, output),
            false => core.get_max_turn_count(),
        };
        let application_deadline = core.poll_application(now, is_descriptor_readable);
        let event_count = core.event_count;
        self.poll_effects(now);
        self.poll_groups(now, output);
        let core = &mut self.core;
        core.serve_scheduled(now, max_turn_count, output);
        core.compact_connections(now, |key| self.groups.find_group(key).is_some());
        if !core.changed_preparations.is_empty()
            || self.transfers.preparations.next_timeout() <= now
        {
            let (protocols, host) = &mut self.borrow_protocols(now, output);
            host.poll_preparations(protocols);
        }
        self.poll_pairs(now, output);
        let core = &mut self.core;
        core.flush_application();
        (core.egress).flush_due(now, self.receiver.congestion_mut(), output);
        // An event that came after the application's poll may have given it more work.
        if core.event_count != event_count
            || !core.fair_queue.is_empty()
            || !core.resumed_arrivals.is_empty()
            || !self.transfers.activations.is_empty()
            || !core.log.gate.released_effects.is_empty()
        {
            return now;
        }
        let next_turn = if core.run_queue.is_empty() {
            Instant::NEVER
        } else if core.egress.window.is_open() {
            return now;
        } else {
            now + CLOSED_WINDOW_POLL_INTERVAL
        };
        (core.timers.next_deadline())
            .min(next_turn)
            .min(self.admission.next_timeout(now))
            .min(core.egress.next_timeout(now))
            .min(application_deadline)
            .min(self.groups.next_group_timeout(core))
            .min(core.forwarder.next_timeout())
            .min(self.protocols.locator.next_registration_time())
            .min(self.pairs.replicator.next_timeout())
            .min(self.transfers.preparations.next_timeout())
            .min(self.protocols.next_timeout())
    }

    /// Carries out the effects that have waited for the replication log.
    #[inline]
    fn poll_effects(&mut self, now: Instant) {
        let core = &mut self.core;
        for _ in 0..core.log.gate.released_effects.len() {
            match core.log.gate.released_effects.pop_front() {
                Some(Effect::Notice(key)) => self.groups.report_commit(core, now, key),
                Some(Effect::Join(key)) => self.groups.wake_join(key),
                Some(Effect::GroupEnd(id)) => self.groups.finish_group_end(id, true),
                Some(Effect::GroupRelease(id)) => self.groups.finish_group_end(id, false),
                Some(Effect::Message(worker, bytes)) => {
                    core.send_application_message(now, worker, &bytes, &mut self.protocols.channel);
                }
                None => {}
            }
            core.event_count += 1;
        }
    }

    #[inline]
    fn register_connections(&mut self, now: Instant, output: &mut impl Output) {
        let (protocols, host) = &mut self.borrow_protocols(now, output);
        for (key, epoch) in host.transfers.activations.drain(..) {
            protocols.locator.register_connection(now, key, epoch);
        }
        if protocols.locator.next_registration_time() <= now {
            protocols.locator.poll_registrations(now, host);
        }
    }

    /// Catches up on what the activation of these idle connections has deferred.
    #[inline]
    fn complete_resumed_arrivals(&mut self, now: Instant, output: &mut impl Output) {
        while let Some(key) = self.core.resumed_arrivals.pop() {
            let (protocols, host) = &mut self.borrow_protocols(now, output);
            protocols.complete_arrival(now, key, host);
        }
    }

    /// Runs the groups, the joins and the messages. It costs one comparison in a worker without any.
    #[inline]
    fn poll_groups(&mut self, now: Instant, output: &mut impl Output) {
        if self.groups.next_group_timeout(&self.core) > now {
            return;
        }
        self.groups
            .poll_messages(&mut self.core, now, &mut self.protocols);
        let (capacity, worker_count) = (
            self.protocols.handoff.capacity(),
            self.admission.worker_count,
        );
        if let Some((target, key)) =
            self.groups
                .select_balancing_move(&mut self.core, now, capacity, worker_count)
        {
            self.move_to_worker(now, target.index.into(), &[key]);
        }
        self.groups.run_groups(&mut self.core, now);
        let has_link = |node: &_| self.transfers.has_link(node);
        (self.groups).request_join_moves(
            &mut self.core,
            now,
            has_link,
            &mut self.protocols.handoff,
        );
        self.poll_handoffs(now, output);
    }

    #[inline]
    fn borrow_ingress(&mut self) -> Ingress<'_, A> {
        Ingress {
            core: &mut self.core,
            admission: &mut self.admission,
            locator: &mut self.protocols.locator,
        }
    }

    /// The protocols, and the rest of the worker as their host.
    fn borrow_protocols<'a, O>(
        &'a mut self,
        now: Instant,
        output: &'a mut O,
    ) -> (&'a mut Protocols<A::State>, WorkerHost<'a, A, O>) {
        let host = WorkerHost {
            now,
            core: &mut self.core,
            groups: &mut self.groups,
            transfers: &mut self.transfers,
            admission: &self.admission,
            output,
        };
        (&mut self.protocols, host)
    }
}
