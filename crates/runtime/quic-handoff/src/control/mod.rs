//! The thread that runs the [`Controller`]. It does no file I/O, TLS or per-connection work, so
//! heartbeats stay punctual however busy the node is.

mod admission;
mod fence;
mod requests;
mod reservation;
mod router_calls;

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::thread;
use std::time::Duration;

use quic_handoff_admin::{DrainPhase, NodeState, Request, Response};
use quic_handoff_controller::{Action, Controller, Hello, Link};
use quic_handoff_io::{
    Poller, ReceiveBatch, SendQueue, SocketOptions, UdpSocket, notify_supervisor, read_clock,
};
use quic_handoff_membership::{Change, JoinStatus};
use quic_handoff_routing::Endpoint;
use quic_handoff_types::{Ecn, Instant, ServerId};
use quic_handoff_worker::NodeShared;
use quic_handoff_worker_messages::Status;

use crate::Error;
use crate::exit_proof::InterimProver;
use crate::metrics::Metrics;
use crate::node::Supervision;
use crate::peer_link::dial_peer;
use crate::settings::Settings;
use crate::shared::Shared;
use crate::state_files::StateFiles;
use crate::worker::{Message, SocketCounters};
pub(crate) use admission::ChangeError;
use admission::{AdmissionView, Admissions, ChangeReply};
use fence::FenceRunner;
pub(crate) use requests::MAX_WAIT;
use requests::PendingRequest;
pub(crate) use reservation::Requester;
use reservation::Reservation;

const SOCKET_BUFFER_SIZE: usize = 4 << 20;
const RECEIVE_SLOT_COUNT: usize = 16;
/// The most batches read in one iteration, so that a flood cannot hold up the heartbeats.
const MAX_RECEIVE_BATCHES: usize = 64;
/// After it has published a member table, the thread lets further changes accumulate for this long
/// for each node. A table's cost grows with the site too, so tables take a bounded share of a core.
const TABLE_INTERVAL_PER_NODE: Duration = Duration::from_micros(50);
/// The time that systemd is asked to allow after a shutdown's deadline, for closing connections.
const STOP_TIMEOUT_MARGIN: Duration = Duration::from_secs(15);
/// The least time between two extensions of the stop timeout.
const EXTENSION_INTERVAL: Duration = Duration::from_secs(1);

/// What other threads tell the control thread.
pub(crate) enum Event {
    Status(Box<WorkerReport>),
    WorkerFailed(Error),
    Request(Request, Requester, Sender<Response>),
    /// A peer has dialled. The reply comes once the workers have been sent the key.
    LinkAccepted(Box<Link>, Sender<Hello>),
    DialFinished(ServerId, io::Result<Box<Link>>),
    ChangeRegistry(Change, ChangeReply),
    GetAdmissionView(Sender<AdmissionView>),
    CollectMetrics(Sender<Metrics>),
    Reload(Arc<Settings>),
    /// Lets an interim node take connections.
    LeaveStandby,
    Shutdown,
    Abort,
}

pub(crate) struct WorkerReport {
    pub(crate) worker_index: usize,
    pub(crate) sample_time: Instant,
    pub(crate) status: Status,
    pub(crate) sockets: SocketCounters,
    pub(crate) forwarder_macs: Option<Vec<u64>>,
    pub(crate) application_metrics: crate::Metrics,
}

pub(crate) struct ControlThread {
    shared: Arc<Shared>,
    node: NodeShared,
    controller: Controller,
    /// They precede `socket`, so that their last write ends before a successor can bind the address.
    state_files: Option<StateFiles>,
    fence_runner: FenceRunner,
    socket: UdpSocket,
    queue: SendQueue,
    poller: Poller,
    events: Receiver<Event>,
    pending_requests: Vec<PendingRequest>,
    admissions: Admissions,
    accepted_links: Vec<Sender<Hello>>,
    socket_counters: Vec<SocketCounters>,
    forwarders: quic_handoff_fast_path::RecentForwarders,
    application_metrics: Vec<crate::Metrics>,
    router_calls: router_calls::RouterCalls,
    rejected_heartbeat_count: u64,
    start_time: Instant,
    is_shutting_down: bool,
    /// Each worker's count of connections whose input it has discarded.
    abandoned_counts: Vec<u64>,
    /// The sum of those before the shutdown.
    initial_abandoned_count: u64,
    /// The earliest progress that extends the supervisor's stop timeout again.
    next_extension_time: Instant,
    /// Whether the workers have stopped receiving on the service address for a handover.
    has_left_service_address: bool,
    reservation: Option<Reservation>,
    interim_prover: InterimProver,
    supervision: Supervision,
    /// The state that was last reported, once the node has been ready.
    reported_state: Option<NodeState>,
}

impl ControlThread {
    pub(crate) fn new(
        shared: Arc<Shared>,
        node: NodeShared,
        mut controller: Controller,
        state_files: Option<StateFiles>,
        poller: Poller,
        events: Receiver<Event>,
        supervision: Supervision,
    ) -> io::Result<Self> {
        controller.set_environment(shared.get_settings().get_environment(&shared.application));
        if shared.is_interim {
            controller.enter_standby();
        }
        let options = SocketOptions {
            receive_buffer_size: SOCKET_BUFFER_SIZE,
            send_buffer_size: SOCKET_BUFFER_SIZE,
            ..SocketOptions::default()
        };
        let socket = UdpSocket::bind(shared.get_settings().config.site.address, &options)?;
        Ok(Self {
            has_left_service_address: controller.has_left_service_address(),
            forwarders: Default::default(),
            socket_counters: vec![SocketCounters::default(); shared.workers.len()],
            application_metrics: vec![Default::default(); shared.workers.len()],
            abandoned_counts: vec![0; shared.workers.len()],
            initial_abandoned_count: 0,
            shared,
            node,
            controller,
            state_files,
            fence_runner: FenceRunner::default(),
            socket,
            queue: SendQueue::new(SOCKET_BUFFER_SIZE),
            poller,
            events,
            pending_requests: Vec::new(),
            admissions: Admissions::default(),
            accepted_links: Vec::new(),
            router_calls: Default::default(),
            rejected_heartbeat_count: 0,
            start_time: read_clock(),
            is_shutting_down: false,
            next_extension_time: Instant::default(),
            reservation: None,
            interim_prover: InterimProver::default(),
            supervision,
            reported_state: None,
        })
    }

    /// Runs until the node has shut down, is aborted or fails.
    pub(crate) fn run(mut self) -> Result<(), Error> {
        let _span = self.shared.create_span().entered();
        let endpoint = self.shared.hello.endpoint;
        tracing::info!(site_address = %endpoint.site_address, incarnation = %endpoint.incarnation, workers = endpoint.worker_count, application = self.shared.application.name, "joining the site");
        let mut batch = ReceiveBatch::new(RECEIVE_SLOT_COUNT, ReceiveBatch::MAX_SLOT_SIZE);
        loop {
            let deadlines = self.pending_requests.iter().map(PendingRequest::deadline);
            let deadline = deadlines.fold(self.controller.next_timeout(), Instant::min);
            let timeout = deadline - read_clock();
            if self.poller.wait([&self.socket], timeout)?.next().is_some() {
                self.receive_heartbeats(&mut batch)?;
            }
            let now = read_clock();
            while let Ok(event) = self.events.try_recv() {
                if let ControlFlow::Break(result) = self.handle_event(now, event) {
                    return result;
                }
            }
            self.expire_reservation(now);
            let previous_table = self.controller.membership().table().clone();
            if let Some(files) = &self.state_files {
                (files.registry).confirm_writes(self.controller.registry_mut());
            }
            (self.fence_runner).poll(now, &mut self.controller, &self.shared);
            if !self.shared.lock_process().is_taking_over && self.controller.apply_hold(now) {
                self.shared.lock_process().hold_count += 1;
            }
            self.advance_admissions(now);
            self.controller.handle_timeout(now);
            self.save_state(false);
            self.publish_state();
            self.answer_requests(now);
            (self.router_calls).poll(now, self.controller.membership_mut());
            self.send_output(now);
            (self.interim_prover).poll(now, self.controller.membership(), &self.shared);
            if let JoinStatus::Duplicate { site_address } =
                self.controller.membership().join_status()
            {
                let server_id = self.shared.get_settings().config.server_id;
                return Err(Error::DuplicateServerId {
                    server_id,
                    site_address,
                });
            }
            if self.controller.membership().has_rejected_keys() {
                return Err(Error::IncompatibleKeys);
            }
            if self.controller.membership().is_declared_dead() {
                return Err(Error::DeclaredDead);
            }
            let is_finished = (self.controller.drain_phase()).is_some_and(DrainPhase::is_finished);
            let is_joining = self.controller.membership().join_status() == JoinStatus::Joining;
            if self.is_shutting_down && (is_finished || is_joining) {
                tracing::info!("stopping");
                self.save_state(true);
                if self.shared.has_application_panicked.load(Ordering::Relaxed) {
                    return Err(Error::Panic("worker"));
                }
                if self.admissions.has_outlived_removal() {
                    return Err(Error::Removed(self.shared.get_settings().config.server_id));
                }
                return match self.count_discarded_inputs(now) {
                    0 if self.controller.has_cut_off_clients() => Err(Error::BalancerTimeout(
                        self.shared.get_settings().config.drain.balancer_timeout,
                    )),
                    0 => Ok(()),
                    count => Err(Error::DiscardedInput(count)),
                };
            }
            let membership = self.controller.membership();
            let table = membership.table();
            // Each step of a join or a drain would wait for the interval.
            let is_changing_state = self.reported_state.is_none()
                || self.controller.drain_phase().is_some() && !is_finished;
            if !Arc::ptr_eq(table, &previous_table)
                && !is_changing_state
                && membership.list_open_report_requests().is_empty()
            {
                thread::sleep(TABLE_INTERVAL_PER_NODE * table.nodes().len() as u32);
            }
        }
    }

    fn save_state(&mut self, is_last: bool) {
        if let Some(files) = &self.state_files {
            files.save_changes(&mut self.controller, is_last);
        }
    }

    fn receive_heartbeats(&mut self, batch: &mut ReceiveBatch) -> io::Result<()> {
        for _ in 0..MAX_RECEIVE_BATCHES {
            batch.receive(&self.socket)?;
            let now = read_clock();
            for datagram in batch.iter_mut() {
                if let Err(error) = self.controller.handle_datagram(now, datagram.payload) {
                    self.rejected_heartbeat_count += 1;
                    self.controller.record_rejection(datagram.source, &error);
                    tracing::debug!(source = %datagram.source, %error, "rejected a heartbeat");
                }
            }
            if !batch.is_full() {
                break;
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, now: Instant, event: Event) -> ControlFlow<Result<(), Error>> {
        match event {
            Event::Status(report) => {
                let counters = &report.status.counters;
                if counters.poll_panics + counters.flush_panics + counters.query_panics > 0
                    && !(self.shared.has_application_panicked).swap(true, Ordering::Relaxed)
                {
                    tracing::error!("the application panicked outside any connection");
                    // The takeover empties an interim node, and chooses the target.
                    if !self.shared.is_interim {
                        self.start_shutdown(now);
                    }
                }
                self.abandoned_counts[report.worker_index] = counters.abandoned_inputs;
                if !self.is_shutting_down {
                    self.initial_abandoned_count = self.abandoned_counts.iter().sum();
                }
                if let Some(time) = report.status.connections.last_input_progress {
                    self.extend_stop_timeout(time);
                }
                self.socket_counters[report.worker_index] = report.sockets;
                if let Some(macs) = report.forwarder_macs {
                    let macs = self.forwarders.record_macs(now, macs);
                    self.controller.set_forwarder_macs(macs);
                }
                self.application_metrics[report.worker_index] = report.application_metrics;
                self.controller.handle_status(
                    report.worker_index,
                    report.sample_time,
                    report.status,
                );
                let statuses = self.controller.worker_statuses();
                let panic_count = statuses.map(|it| it.counters.closes.panic).sum();
                (self.shared.connection_panic_count).store(panic_count, Ordering::Relaxed);
            }
            Event::Request(request, requester, reply) => {
                match self.admit_request(now, &request, requester) {
                    Ok(()) => self.start_request(now, request, reply),
                    Err(reason) => drop(reply.send(Response::Error(reason))),
                }
            }
            Event::LinkAccepted(link, reply) => {
                self.controller.add_link(now, &link);
                self.accepted_links.push(reply);
            }
            Event::DialFinished(peer, Ok(link)) => {
                self.controller.add_link(now, &link);
                self.controller.finish_dial(now, peer, Ok(&link.hello));
            }
            Event::DialFinished(peer, Err(error)) => {
                self.controller
                    .finish_dial(now, peer, Err(error.to_string()))
            }
            Event::ChangeRegistry(change, reply) => self.start_change(now, change, reply),
            Event::GetAdmissionView(reply) => drop(reply.send(self.get_admission_view())),
            Event::CollectMetrics(reply) => drop(reply.send(self.collect_metrics())),
            Event::Reload(settings) => {
                if let Some(fast_path) = &self.shared.fast_path {
                    fast_path.set_keyring(&settings.id_keyring);
                }
                self.controller.reload(
                    settings.site_keyring.clone(),
                    settings.get_capacity(),
                    settings.get_drain_policy(),
                    &settings.create_reload_command(),
                );
                (self.controller.registry_mut())
                    .set_eviction_config(settings.get_eviction_config());
                self.controller
                    .set_keyring_fingerprints(settings.keyring_fingerprints);
                self.controller
                    .set_environment(settings.get_environment(&self.shared.application));
            }
            Event::LeaveStandby => self.controller.leave_standby(),
            Event::Shutdown => self.start_shutdown(now),
            Event::WorkerFailed(error) => return ControlFlow::Break(Err(error)),
            Event::Abort => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }

    fn start_shutdown(&mut self, now: Instant) {
        let drain = &self.shared.get_settings().config.drain;
        tracing::info!(timeout = ?drain.timeout, "draining in order to stop; a second SIGINT stops the node at once");
        self.notify_supervisor("STOPPING=1");
        self.notify_stop_timeout(
            (drain.timeout + drain.balancer_quiet_period).max(drain.balancer_timeout),
        );
        self.is_shutting_down = true;
        if self.shared.lock_process().has_had_peer {
            self.controller.inherit_peer();
        }
        self.controller.start_shutdown(now, drain.timeout);
    }

    /// The connections whose input a finished shutdown has discarded, or still waits for.
    fn count_discarded_inputs(&self, now: Instant) -> u64 {
        let has_awaited_input = self.next_extension_time != Instant::default();
        let progress = (self.controller.get_drain_progress(now)).filter(|_| has_awaited_input);
        self.abandoned_counts.iter().sum::<u64>() - self.initial_abandoned_count
            + progress.map_or(0, |progress| progress.remaining)
    }

    /// Keeps the supervisor from killing a stopping node whose application took input at `progress_time`.
    fn extend_stop_timeout(&mut self, progress_time: Instant) {
        if self.is_shutting_down && progress_time >= self.next_extension_time {
            self.next_extension_time = progress_time + EXTENSION_INTERVAL;
            let drain = &self.shared.get_settings().config.drain;
            self.notify_stop_timeout(drain.balancer_quiet_period.max(drain.balancer_timeout));
        }
    }

    fn notify_stop_timeout(&self, drain_time: Duration) {
        let timeout = drain_time + STOP_TIMEOUT_MARGIN;
        self.notify_supervisor(&format!("EXTEND_TIMEOUT_USEC={}", timeout.as_micros()));
    }

    fn send_output(&mut self, now: Instant) {
        while let Some(action) = self.controller.poll_action() {
            match action {
                Action::SendCommand {
                    worker_index,
                    command,
                } => self.shared.workers[worker_index].post(Message::Command(command)),
                Action::RequestStatus { worker_index } => {
                    self.shared.workers[worker_index].post(Message::ReportStatus)
                }
                Action::Dial { peer, endpoint } => self.start_dial(peer, endpoint),
            }
        }
        for reply in self.accepted_links.drain(..) {
            let _ = reply.send(self.controller.create_hello());
        }
        self.controller.flush(now, |gso_batch| {
            for datagram in gso_batch.datagrams() {
                self.queue.push(gso_batch.address, Ecn::NotEct, datagram);
            }
        });
        // Whatever the socket does not take leaves with the next tick.
        self.queue.flush(&self.socket);
    }

    fn start_dial(&self, peer: ServerId, endpoint: Endpoint) {
        let (shared, hello) = (self.shared.clone(), self.controller.create_hello());
        let result = thread::Builder::new().name("dial".into()).spawn(move || {
            let result = dial_peer(&shared, &hello, peer, endpoint.site_address);
            shared
                .control
                .post(Event::DialFinished(peer, result.map(Box::new)));
        });
        if let Err(error) = result {
            self.shared
                .control
                .post(Event::DialFinished(peer, Err(error)));
        }
    }

    /// Updates what the workers, the HTTP endpoints and the supervisor see.
    fn publish_state(&mut self) {
        // A balancer must keep sending to a machine whose other process takes the connections.
        let is_ready = self.controller.is_ready_for_balancer() || self.controller.is_handing_over();
        self.shared.is_accepting.store(is_ready, Ordering::Relaxed);
        (self.node).reserve_connections(self.controller.poll_upgrade_peer_load());
        let has_left = self.controller.has_left_service_address();
        if std::mem::replace(&mut self.has_left_service_address, has_left) != has_left {
            self.shared.set_receiving(!has_left);
        }
        let sample_time = self.controller.oldest_sample_time();
        self.shared
            .oldest_sample_time
            .fetch_max(sample_time.as_micros(), Ordering::Relaxed);
        let state = self.controller.get_state();
        if self.reported_state.is_none() && self.controller.is_state_applied() {
            tracing::info!("joined the site");
            self.notify_supervisor("READY=1");
        } else if self.reported_state.is_none_or(|reported| reported == state) {
            return;
        }
        self.reported_state = Some(state);
        self.notify_supervisor(&format!("STATUS={state}"));
    }

    fn notify_supervisor(&self, state: &str) {
        if self.supervision == Supervision::Notify {
            notify_supervisor(state);
        }
    }

    fn collect_metrics(&self) -> Metrics {
        Metrics::collect(
            &self.controller,
            &self.socket_counters,
            &self.application_metrics,
            self.rejected_heartbeat_count,
            &self.shared,
        )
    }
}
