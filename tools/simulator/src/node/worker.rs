//! A node's worker thread.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quic_handoff_checker::OwnerChange;
use quic_handoff_gateway::connector::LinkId;
use quic_handoff_handoff::Step;
use quic_handoff_routing::{Channel, Incarnation};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Purpose, PurposeCounts};
use quic_handoff_worker::{Output, Worker};
use quic_handoff_worker_messages::Command;

use super::sockets::{QueuedDatagram, Sockets};
use super::{ControlInput, Machine};
use crate::events::{Datagram, Event, Timer};
use crate::gateway::{LinkMessage, NodeApplication, WorkerLink};
use crate::simulation_state::SimulationState;
use crate::{Action, Member, Trigger};

/// The CPU time of one pass of the event loop.
const ITERATION_COST: Duration = Duration::from_micros(5);
/// The CPU time of a freeze or a restore. The worker reads the clock once for each.
const CLOCK_READ_COST: Duration = Duration::from_micros(15);
/// The CPU time of an input or output datagram is 2 µs, plus 1 µs for this many bytes.
const BYTES_PER_MICROSECOND: usize = 200;
/// The most client datagrams in one pass of the event loop.
const BATCH_SIZE: usize = 64;
/// While [`Worker::is_queueing_input`], a pass reads further ones for this long.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(1);
/// The most while [`Worker::needs_short_slices`].
const SHORT_BATCH_SIZE: usize = 8;

pub(crate) enum WorkerInput {
    Site(Channel, Vec<u8>),
    Service(SocketAddr, Vec<u8>),
    Command(Command),
    RequestStatus,
    UpdateKeys,
}

pub(crate) struct WorkerThread {
    pub worker: Worker<NodeApplication>,
    link: Option<WorkerLink>,
    pub(super) timer: Timer,
    index: u8,
    /// Commands and handoff messages, which the worker reads first.
    urgent_inputs: Vec<WorkerInput>,
    client_inputs: VecDeque<WorkerInput>,
    /// When the previous pass of the event loop ends.
    idle_time: Instant,
    cpu_time: Duration,
    /// The working time since the start of the latest pass that emptied `client_inputs`.
    input_delay: Duration,
    sockets: Sockets,
    /// What the worker had sent at its latest status report.
    reported_counts: PurposeCounts,
    /// Set at the step at which the process is killed. The rest of that call has no effect.
    is_killed: Arc<AtomicBool>,
}

impl WorkerThread {
    pub(super) fn new(
        worker: Worker<NodeApplication>,
        link: Option<WorkerLink>,
        timer: Timer,
        index: u8,
        is_killed: Arc<AtomicBool>,
    ) -> Self {
        Self {
            worker,
            link,
            timer,
            index,
            urgent_inputs: Vec::new(),
            client_inputs: VecDeque::new(),
            idle_time: Instant::default(),
            cpu_time: Duration::ZERO,
            input_delay: Duration::ZERO,
            sockets: Sockets::default(),
            reported_counts: PurposeCounts::default(),
            is_killed,
        }
    }

    pub(super) fn push_input(&mut self, simulation: &mut SimulationState, input: WorkerInput) {
        match input {
            WorkerInput::Site(Channel::Tunnel, _) | WorkerInput::Service(..) => {
                if self.client_inputs.len() >= simulation.capacity.worker_cpu.max_queue_length {
                    return simulation.traffic.record_overflow(simulation.now);
                }
                self.client_inputs.push_back(input)
            }
            _ => self.urgent_inputs.push(input),
        }
        self.timer.wake_by(simulation.now, &mut simulation.queue);
    }

    pub(crate) fn push_link_message(
        &mut self,
        simulation: &mut SimulationState,
        id: LinkId,
        message: LinkMessage,
    ) {
        if let Some(link) = &self.link {
            link.push_message(id, message);
            self.timer.wake_by(simulation.now, &mut simulation.queue);
        }
    }

    pub(crate) fn is_past_deadline(&self, local_time: Instant) -> bool {
        self.sockets.is_past_deadline(local_time)
    }

    pub(crate) fn is_killed(&self) -> bool {
        self.is_killed.load(Ordering::Relaxed)
    }

    /// Runs one pass of the event loop. Returns whether it made a connection run.
    pub(super) fn wake(
        &mut self,
        simulation: &mut SimulationState,
        machine: &mut Machine,
        server_id: u16,
        incarnation: Incarnation,
    ) -> bool {
        let runnable_time = machine.compute_runnable_time(simulation.now.max(self.idle_time));
        if !self
            .timer
            .fire(simulation.now, runnable_time, &mut simulation.queue)
        {
            return false;
        }
        let sample_time = machine.to_local_time(simulation.now);
        (self.worker).set_input_watermark(sample_time - self.input_delay);
        let mut output = ThreadOutput {
            cpu_time: self.cpu_time,
            time: simulation.now,
            simulation,
            machine,
            server_id,
            index: self.index,
            sockets: &mut self.sockets,
            is_killed: &self.is_killed,
            has_activated: false,
            commit_time: None,
            commit_flush_count: None,
        };
        let (mut is_status_requested, takeover_count) = (false, self.worker.count_takeovers());
        for input in self.urgent_inputs.drain(..) {
            is_status_requested |= matches!(input, WorkerInput::RequestStatus);
            handle_input(&mut self.worker, input, &mut output);
        }
        self.worker
            .poll_handoffs(output.get_local_time(), &mut output);
        let wait_time = (self.worker).poll_handoff_wait(output.get_local_time(), &mut output);
        let deadline = wait_time.unwrap_or_else(|| {
            let max_size = match self.worker.needs_short_slices(output.get_local_time()) {
                true => SHORT_BATCH_SIZE,
                false => BATCH_SIZE,
            };
            let (end_time, mut count) = (output.time + MAX_QUEUEING_TIME, 0);
            while (count < max_size || self.worker.is_queueing_input() && output.time < end_time)
                && let Some(input) = self.client_inputs.pop_front()
            {
                handle_input(&mut self.worker, input, &mut output);
                count += 1;
            }
            (self.worker).poll(output.get_local_time(), false, &mut output)
        });
        output.spend_cpu_time(ITERATION_COST);
        output.flush(|_| true);

        (self.worker).finish_iteration(sample_time..output.get_local_time(), deadline, &mut output);
        if self.client_inputs.is_empty() {
            self.input_delay = Duration::ZERO;
        }
        self.input_delay += output.get_local_time() - sample_time;
        self.cpu_time = output.cpu_time;
        let has_rejected_output =
            !self.is_killed.load(Ordering::Relaxed) && !output.sockets.queued.is_empty();

        let ThreadOutput {
            time,
            simulation,
            machine,
            has_activated,
            commit_time,
            ..
        } = output;
        if let Some(time_us) = commit_time.map(Instant::as_micros) {
            for (key, target) in self.worker.list_committed_connections() {
                simulation.recorder.commits.push(OwnerChange {
                    key: key.to_bits(),
                    server_id: target.0,
                    time_us,
                });
            }
        }
        if self.worker.take_status_request() || is_status_requested {
            let status = Box::new(self.worker.get_status());
            let counts = status.counters.sent_by_purpose;
            let sample = simulation.traffic.get_sample(simulation.now);
            for &purpose in Purpose::ALL {
                sample.purposes[purpose] += counts[purpose] - self.reported_counts[purpose];
            }
            self.reported_counts = counts;
            let input = ControlInput::Status {
                worker_index: self.index,
                sample_time,
                status,
            };
            simulation
                .queue
                .schedule(time, Event::Control(server_id, incarnation, input));
        }
        self.idle_time = time;
        let has_link_work = !self.is_killed.load(Ordering::Relaxed)
            && self
                .link
                .as_ref()
                .is_some_and(|link| link.flush(simulation, time));
        let wake_time = if wait_time.is_some()
            || self.client_inputs.is_empty() && !has_link_work && !has_rejected_output
        {
            machine.to_simulation_time(deadline)
        } else {
            time
        };
        self.timer
            .wake_by(wake_time.max(time), &mut simulation.queue);
        let new_takeover_count = self.worker.count_takeovers() - takeover_count;
        if new_takeover_count > 0 {
            simulation.recorder.totals.takeover_count += new_takeover_count;
            let event =
                format_args!("node {server_id} takes over {new_takeover_count} connections");
            simulation.recorder.log(time, event);
        }
        has_activated || new_takeover_count > 0
    }
}

fn handle_input(
    worker: &mut Worker<NodeApplication>,
    input: WorkerInput,
    output: &mut ThreadOutput,
) {
    let (now, queued_count) = (output.get_local_time(), worker.count_queued_packets());
    // The rest of a queued packet's time is spent in its connection's turn.
    let spend_time = |worker: &Worker<_>, output: &mut ThreadOutput, bytes: &[u8]| match worker
        .count_queued_packets()
        > queued_count
    {
        true => output.spend_cpu_time(compute_datagram_cost(bytes)),
        false => output.spend_datagram_time(bytes),
    };
    match input {
        WorkerInput::Site(channel, mut bytes) => {
            worker.handle_site_datagram(now, channel, &mut bytes, output);
            spend_time(worker, output, &bytes);
        }
        WorkerInput::Service(address, mut bytes) => {
            worker.handle_service_datagram(now, address, Ecn::NotEct, &mut bytes, output);
            spend_time(worker, output, &bytes);
        }
        WorkerInput::Command(command) => worker.handle_command(now, command),
        WorkerInput::RequestStatus => {}
        WorkerInput::UpdateKeys => {
            let keys: Vec<_> = worker
                .list_connections(now)
                .map(|summary| summary.key)
                .collect();
            for key in keys {
                if let Some(connection) = worker.access_transport(key) {
                    connection.request_key_update();
                }
            }
        }
    }
}

fn compute_datagram_cost(datagram: &[u8]) -> Duration {
    Duration::from_micros(2 + (datagram.len() / BYTES_PER_MICROSECOND) as u64)
}

/// The effects of one pass of the event loop. The pass has its own time, which CPU costs and
/// pauses advance beyond the simulation's, and its datagrams leave at that time.
struct ThreadOutput<'a, 'w> {
    time: Instant,
    /// The thread's CPU time since it started.
    cpu_time: Duration,
    simulation: &'a mut SimulationState<'w>,
    machine: &'a mut Machine,
    server_id: u16,
    index: u8,
    sockets: &'a mut Sockets,
    is_killed: &'a AtomicBool,
    has_activated: bool,
    commit_time: Option<Instant>,
    /// While a batch commits, how often the peer messages have been flushed.
    commit_flush_count: Option<usize>,
}

impl ThreadOutput<'_, '_> {
    fn get_local_time(&self) -> Instant {
        self.machine.to_local_time(self.time)
    }

    fn spend_datagram_time(&mut self, datagram: &[u8]) {
        let cost =
            compute_datagram_cost(datagram).max(self.simulation.capacity.worker_cpu.datagram_cost);
        self.spend_cpu_time(cost + self.machine.extra_datagram_cost);
    }

    fn spend_cpu_time(&mut self, cost: Duration) {
        self.cpu_time += cost;
        self.time = self.machine.compute_runnable_time(self.time + cost);
    }

    fn queue_datagram(
        &mut self,
        is_handoff: bool,
        key: Option<ConnectionKey>,
        destination: SocketAddr,
        datagram: &[u8],
    ) {
        self.spend_datagram_time(datagram);
        self.sockets.queued.push(QueuedDatagram {
            is_handoff,
            key,
            destination,
            bytes: datagram.to_vec(),
        });
    }

    /// Passes the datagrams that `selects` accepts, by whether they are handoff messages, to the kernel.
    fn flush(&mut self, selects: impl Fn(bool) -> bool) {
        if self.is_killed.load(Ordering::Relaxed) {
            return;
        }
        let (time, local_time) = (self.time, self.get_local_time());
        self.sockets.advance_time(time, local_time);
        let is_past_deadline = self.sockets.is_past_deadline(local_time);
        let mut queued = std::mem::take(&mut self.sockets.queued);
        for QueuedDatagram {
            is_handoff,
            key,
            destination,
            bytes,
        } in queued.extract_if(.., |it| {
            selects(it.is_handoff) && !(is_past_deadline && it.key.is_some())
        }) {
            let departure_time = if is_handoff {
                Some(time)
            } else {
                (self.sockets).send_datagram(self.machine, key, destination.ip(), bytes.len())
            };
            let Some(departure_time) = departure_time else {
                continue;
            };
            let datagram = Datagram {
                sender: Member::Node(self.server_id),
                destination,
                bytes,
            };
            let waits_for_neighbor =
                key.is_some() && self.machine.is_unresolved(time, destination.ip());
            let event = match waits_for_neighbor {
                true => Event::ResolveNeighbor(self.index, datagram),
                false => Event::Depart(datagram),
            };
            self.simulation.queue.schedule(departure_time, event);
        }
        self.sockets.queued = queued;
    }
}

impl Output for ThreadOutput<'_, '_> {
    fn read_cpu_time(&mut self) -> Option<Duration> {
        Some(self.cpu_time)
    }

    fn read_meter_clock(&mut self) -> Instant {
        Instant::default() + self.cpu_time
    }

    fn start_queued_packet(&mut self, datagram: &[u8]) {
        self.spend_datagram_time(datagram);
    }

    fn read_clock(&mut self) -> Instant {
        self.spend_cpu_time(CLOCK_READ_COST);
        self.get_local_time()
    }

    fn record_handshake(&mut self) {
        self.spend_cpu_time(self.simulation.scenario.handshake_cost);
    }

    fn send_to_client(
        &mut self,
        key: ConnectionKey,
        destination: SocketAddr,
        _: Ecn,
        datagram: &[u8],
    ) {
        self.queue_datagram(false, Some(key), destination, datagram);
    }

    fn has_egress_deadline(&self) -> bool {
        self.simulation.scenario.has_egress_deadline
    }

    fn set_egress_deadline(&mut self, deadline: Instant) {
        self.sockets.egress_deadline = Some(deadline);
    }

    fn suspend_client_datagrams(&mut self) {
        let datagrams = self.sockets.queued.extract_if(.., |it| it.key.is_some());
        self.sockets.suspended.extend(datagrams);
    }

    fn resume_client_datagrams(&mut self) {
        self.sockets.queued.append(&mut self.sockets.suspended);
    }

    fn discard_client_datagrams(&mut self) {
        self.sockets.suspended.clear();
        self.sockets.queued.retain(|it| it.key.is_none());
    }

    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        self.queue_datagram(channel == Channel::Handoff, None, destination, datagram);
    }

    fn flush_peer_messages(&mut self) {
        self.commit_flush_count = self.commit_flush_count.map(|count| count + 1);
        self.flush(|is_handoff| is_handoff);
    }

    fn count_unsent_bytes(&mut self) -> usize {
        let now = self.get_local_time();
        self.sockets.advance_time(self.time, now);
        let Sockets { pool, kernel, .. } = self.sockets;
        pool.measure_unsent_bytes(now, kernel)
    }

    fn mark_output(&mut self) -> u64 {
        self.flush(|is_handoff| !is_handoff);
        self.sockets.pool.mark_output()
    }

    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool {
        self.flush(|is_handoff| !is_handoff);
        let Sockets {
            pool,
            kernel,
            queued,
            suspended,
            ..
        } = self.sockets;
        pool.poll_output(key, mark, kernel)
            && queued
                .iter()
                .chain(&*suspended)
                .all(|it| it.key != Some(key))
    }

    fn is_output_blocked(&mut self, now: Instant, key: ConnectionKey) -> bool {
        self.sockets.advance_time(self.time, now);
        let Sockets { pool, kernel, .. } = self.sockets;
        pool.is_output_blocked(now, key, kernel)
    }

    fn reach_step(&mut self, step: Step) {
        if self.is_killed.load(Ordering::Relaxed) {
            return;
        }
        let (time, server_id) = (self.time, self.server_id);
        self.simulation.recorder.log(
            time,
            format_args!("node {server_id} reaches {}", step.name()),
        );
        self.has_activated |= matches!(step, Step::Activated | Step::Aborted);
        if step == Step::Committed {
            self.commit_time = Some(time);
            self.commit_flush_count = Some(0);
        }
        if step == Step::CommitSent && self.commit_flush_count.take() > Some(1) {
            let event = format_args!("node {server_id} has sent COMMIT before its last removal");
            self.simulation.recorder.log(time, event);
        }
        if step == Step::ReadySent {
            self.simulation.recorder.ready_times.push((server_id, time));
        }
        let actions = self
            .simulation
            .fire_triggers(time, |trigger| match trigger {
                Trigger::Step {
                    node,
                    step: awaited,
                    skip_count,
                } if (*node, *awaited) == (server_id, step) => {
                    *skip_count = skip_count.wrapping_sub(1);
                    *skip_count == u32::MAX
                }
                _ => false,
            });
        // The scheduled actions reach the process's other threads. This one is hit in mid-call.
        for action in actions {
            match action {
                Action::Kill { member, .. } if member == Member::Node(server_id) => {
                    self.is_killed.store(true, Ordering::Relaxed);
                }
                Action::Pause { member, duration } if member == Member::Node(server_id) => {
                    self.time = self.time.max(time + duration);
                }
                _ => {}
            }
        }
    }
}
