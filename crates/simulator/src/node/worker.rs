//! A node's worker thread.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quic_handoff_gateway::connector::LinkId;
use quic_handoff_node::{Command, Output, Worker};
use quic_handoff_ownership::Step;
use quic_handoff_routing::{Channel, Incarnation};
use quic_handoff_types::{Ecn, Instant};

use super::{ControlInput, Machine};
use crate::events::{Datagram, Event, Timer};
use crate::gateway::{LinkMessage, NodeApplication, WorkerLink};
use crate::world::World;
use crate::{Action, Member, Trigger};

/// The CPU time of one pass of the event loop.
const ITERATION_COST: Duration = Duration::from_micros(5);
/// The CPU time of a freeze or a restore. The worker reads the clock once for each.
const CLOCK_READ_COST: Duration = Duration::from_micros(15);
/// The CPU time of an input or output datagram is 2 µs, plus 1 µs for this many bytes.
const BYTES_PER_MICROSECOND: usize = 200;
/// The most client datagrams in one pass of the event loop.
const BATCH_SIZE: usize = 64;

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
    barrier: Barrier,
    /// Set at the step at which the process is killed. The rest of that call has no effect.
    is_killed: Arc<AtomicBool>,
}

/// What `flush_transmit_queue` waits for.
#[derive(Default)]
struct Barrier {
    /// The departure time and length of each client packet that may still be in the transmit queue.
    departures: Vec<(Instant, usize)>,
    awaited_time: Option<Instant>,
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
            barrier: Barrier::default(),
            is_killed,
        }
    }

    pub(super) fn push_input(&mut self, world: &mut World, input: WorkerInput) {
        match input {
            WorkerInput::Site(Channel::Tunnel, _) | WorkerInput::Service(..) => {
                self.client_inputs.push_back(input)
            }
            _ => self.urgent_inputs.push(input),
        }
        self.timer.wake_by(world.now, &mut world.queue);
    }

    pub(crate) fn push_link_message(
        &mut self,
        world: &mut World,
        id: LinkId,
        message: LinkMessage,
    ) {
        if let Some(link) = &self.link {
            link.push_message(id, message);
            self.timer.wake_by(world.now, &mut world.queue);
        }
    }

    pub(crate) fn is_killed(&self) -> bool {
        self.is_killed.load(Ordering::Relaxed)
    }

    /// Runs one pass of the event loop. Returns whether it made a connection run.
    pub(super) fn wake(
        &mut self,
        world: &mut World,
        machine: &mut Machine,
        server_id: u16,
        incarnation: Incarnation,
    ) -> bool {
        let runnable_time = machine.compute_runnable_time(world.now.max(self.idle_time));
        if !self.timer.fire(world.now, runnable_time, &mut world.queue) {
            return false;
        }
        let sample_time = machine.to_local_time(world.now);
        let mut output = ThreadOutput {
            time: world.now,
            world,
            machine,
            server_id,
            barrier: &mut self.barrier,
            is_killed: &self.is_killed,
            unflushed: Vec::new(),
            has_activated: false,
        };
        let mut is_status_requested = false;
        for input in self.urgent_inputs.drain(..) {
            is_status_requested |= matches!(input, WorkerInput::RequestStatus);
            handle_input(&mut self.worker, input, &mut output);
        }
        self.worker
            .poll_handoffs(output.get_local_time(), &mut output);
        let batch_size = self.client_inputs.len().min(BATCH_SIZE);
        for input in self.client_inputs.drain(..batch_size) {
            handle_input(&mut self.worker, input, &mut output);
        }
        let deadline = self
            .worker
            .poll(output.get_local_time(), false, &mut output);
        output.spend_cpu_time(ITERATION_COST);
        output.flush(|_| true);

        let ThreadOutput {
            time,
            world,
            machine,
            has_activated,
            ..
        } = output;
        if is_status_requested {
            let status = Box::new(self.worker.get_status());
            let input = ControlInput::Status {
                worker_index: self.index,
                sample_time,
                status,
            };
            world
                .queue
                .schedule(time, Event::Control(server_id, incarnation, input));
        }
        self.idle_time = time;
        let has_link_work = !self.is_killed.load(Ordering::Relaxed)
            && self
                .link
                .as_ref()
                .is_some_and(|link| link.flush(world, time));
        let wake_time = if self.client_inputs.is_empty() && !has_link_work {
            machine.to_simulation_time(deadline)
        } else {
            time
        };
        self.timer.wake_by(wake_time.max(time), &mut world.queue);
        has_activated
    }
}

fn handle_input(
    worker: &mut Worker<NodeApplication>,
    input: WorkerInput,
    output: &mut ThreadOutput,
) {
    let now = output.get_local_time();
    match input {
        WorkerInput::Site(channel, mut bytes) => {
            worker.handle_site_datagram(now, channel, &mut bytes, output);
            output.spend_cpu_time(compute_datagram_cost(&bytes));
        }
        WorkerInput::Service(address, mut bytes) => {
            worker.handle_service_datagram(now, address, Ecn::NotEct, &mut bytes, output);
            output.spend_cpu_time(compute_datagram_cost(&bytes));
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
    world: &'a mut World<'w>,
    machine: &'a mut Machine,
    server_id: u16,
    barrier: &'a mut Barrier,
    is_killed: &'a AtomicBool,
    /// Datagrams that are still in user space, and whether each is a handoff message.
    unflushed: Vec<(bool, SocketAddr, Vec<u8>)>,
    has_activated: bool,
}

impl ThreadOutput<'_, '_> {
    fn get_local_time(&self) -> Instant {
        self.machine.to_local_time(self.time)
    }

    fn spend_cpu_time(&mut self, cost: Duration) {
        self.time = self.machine.compute_runnable_time(self.time + cost);
    }

    fn queue_datagram(&mut self, is_handoff: bool, destination: SocketAddr, datagram: &[u8]) {
        self.spend_cpu_time(compute_datagram_cost(datagram));
        self.unflushed
            .push((is_handoff, destination, datagram.to_vec()));
    }

    /// Passes the datagrams that `selects` accepts, by whether they are handoff messages, to the kernel.
    fn flush(&mut self, selects: impl Fn(bool) -> bool) {
        if self.is_killed.load(Ordering::Relaxed) {
            return;
        }
        for (is_handoff, destination, bytes) in self
            .unflushed
            .extract_if(.., |(is_handoff, ..)| selects(*is_handoff))
        {
            let mut departure_time = self.time;
            if !is_handoff {
                departure_time = self.machine.enqueue_transmission(self.time, bytes.len());
                self.barrier.departures.push((departure_time, bytes.len()));
            }
            let datagram = Datagram {
                sender: Member::Node(self.server_id),
                destination,
                bytes,
            };
            let event = Event::Depart(datagram);
            self.world.queue.schedule(departure_time, event);
        }
    }
}

impl Output for ThreadOutput<'_, '_> {
    fn read_clock(&mut self) -> Instant {
        self.spend_cpu_time(CLOCK_READ_COST);
        self.get_local_time()
    }

    fn send_to_client(&mut self, destination: SocketAddr, _: Ecn, datagram: &[u8]) {
        self.queue_datagram(false, destination, datagram);
    }

    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        self.queue_datagram(channel == Channel::Handoff, destination, datagram);
    }

    fn count_unsent_bytes(&mut self) -> usize {
        let departures = &mut self.barrier.departures;
        departures.retain(|&(departure_time, _)| departure_time > self.time);
        departures.iter().map(|&(_, length)| length).sum()
    }

    fn flush_transmit_queue(&mut self) -> bool {
        self.flush(|is_handoff| !is_handoff);
        let (last_departure_time, _) = self.barrier.departures.last().copied().unwrap_or_default();
        let awaited_time = *self.barrier.awaited_time.get_or_insert(last_departure_time);
        self.barrier
            .awaited_time
            .take_if(|_| awaited_time <= self.time)
            .is_some()
    }

    fn reach_step(&mut self, step: Step) {
        if self.is_killed.load(Ordering::Relaxed) {
            return;
        }
        self.flush(|is_handoff| is_handoff);
        let (time, server_id) = (self.time, self.server_id);
        self.world.recorder.log(
            time,
            format_args!("node {server_id} reaches {}", step.name()),
        );
        self.has_activated |= matches!(step, Step::Activated | Step::Aborted);
        if step == Step::ReadySent {
            self.world.recorder.ready_times.push((server_id, time));
        }
        let actions = self.world.fire_triggers(time, |trigger| match trigger {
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
