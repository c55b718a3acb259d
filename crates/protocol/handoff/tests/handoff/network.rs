//! Endpoints joined by a network with delay, loss, a rate limit and partitions, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_handoff::{
    Config, DrainStatus, LoadBoard, MoveReason, MoveRequest, ProtocolStack, Step,
};
use quic_handoff_locator::{
    LocatorConfig, Member, WorkerIndex, generate_connection_key, select_worker,
};
use quic_handoff_peer::Route;
use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId};
use rand::{RngExt, SeedableRng};

use crate::worker::{Entry, Role, Transition, Worker};

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn get_worker_id(node: u16, index: u8) -> WorkerId {
    WorkerId {
        server_id: ServerId(node),
        index,
    }
}

/// A change to the network or its nodes.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Drops direct messages from the first node to the second.
    Cut(u16, u16),
    /// Drops direct and relayed messages from the first node to the second.
    Block(u16, u16),
    Pause(u16, Duration),
    Kill(u16),
}

pub struct Process {
    pub stack: ProtocolStack<u32>,
    pub worker: Worker,
    pub board: LoadBoard,
    paused_until: Instant,
}

#[derive(Clone)]
pub struct Datagram {
    pub origin: WorkerId,
    pub destination: WorkerId,
    pub bytes: Vec<u8>,
}

pub struct Network {
    pub now: Instant,
    pub processes: BTreeMap<WorkerId, Process>,
    pub loss_probability: f64,
    /// One message in this many is lost too. Unlike random losses, two never hit one OFFER.
    pub loss_interval: u64,
    pub duplicate_probability: f64,
    pub one_way_delay: Duration,
    pub jitter: Duration,
    /// Like `jitter`, but the messages of one instant share it, and those between two nodes stay in order.
    pub queue_jitter: Duration,
    /// The round trip through the routers that each worker measures.
    pub router_rtt: Duration,
    /// The rate at which each node sends.
    pub bytes_per_second: f64,
    /// Faults to apply when any worker first reaches a step.
    pub trigger: Option<(Step, Vec<Fault>)>,
    /// Every datagram that was sent, if recording is on.
    pub record: Option<Vec<Datagram>>,
    /// Each connection's longest freeze.
    pub stalls: BTreeMap<ConnectionKey, Duration>,
    /// With `Some`, the site has two relays, and the one with this index drops every message.
    pub dead_relay_index: Option<u32>,
    random: Random,
    worker_count: u8,
    blocked_routes: BTreeSet<(u16, u16, bool)>,
    in_flight: BTreeMap<(Instant, u64), Datagram>,
    datagram_count: u64,
    sent_count: u64,
    /// For each node, the time in microseconds when its link becomes free.
    link_free_at: BTreeMap<ServerId, f64>,
    /// When the latest message between two nodes was sent, and when it arrives.
    last_messages: BTreeMap<(ServerId, ServerId), (Instant, Instant)>,
    stopped_at: BTreeMap<ConnectionKey, Instant>,
}

impl Network {
    pub fn new(node_count: u16, worker_count: u8, seed: u64) -> Self {
        let mut network = Self {
            now: Instant::from_micros(1_000_000),
            processes: BTreeMap::new(),
            loss_probability: 0.0,
            loss_interval: u64::MAX,
            duplicate_probability: 0.0,
            one_way_delay: Duration::from_micros(150),
            jitter: Duration::ZERO,
            router_rtt: Duration::ZERO,
            queue_jitter: Duration::ZERO,
            last_messages: BTreeMap::new(),
            bytes_per_second: 1.25e9,
            trigger: None,
            record: None,
            stalls: BTreeMap::new(),
            random: Random::seed_from_u64(seed),
            worker_count,
            blocked_routes: BTreeSet::new(),
            dead_relay_index: None,
            in_flight: BTreeMap::new(),
            datagram_count: 0,
            sent_count: 0,
            link_free_at: BTreeMap::new(),
            stopped_at: BTreeMap::new(),
        };
        (0..node_count).for_each(|node| network.start_node(node));
        network
    }

    /// Starts or restarts a node, with a new link to every other.
    pub fn start_node(&mut self, node: u16) {
        let (now, worker_count) = (self.now, self.worker_count);
        let (board, worker_index) = (LoadBoard::default(), WorkerIndex::default());
        for index in 0..worker_count {
            let id = get_worker_id(node, index);
            let config = Config {
                worker_count,
                ..Config::default()
            };
            let mut process = Process {
                stack: ProtocolStack::new(
                    id,
                    config,
                    LocatorConfig::default(),
                    Random::from_rng(&mut self.random),
                ),
                worker: Worker {
                    capacity: 100_000,
                    ..Worker::default()
                },
                board: board.clone(),
                paused_until: now,
            };
            process.stack.handoff.share_load_board(board.clone());
            process.stack.locator.share_index(worker_index.clone());
            self.processes.insert(id, process);
        }
        for peer in self.list_nodes().into_iter().filter(|peer| peer.0 != node) {
            let key = self.random.random();
            for (local, remote) in [(node, peer.0), (peer.0, node)] {
                for process in self.iter_node(local) {
                    process
                        .stack
                        .add_link(now, ServerId(remote), worker_count, &key);
                    (process.stack.health).set_process(ServerId(remote), remote.into());
                }
            }
        }
        self.publish_members();
    }

    fn list_nodes(&self) -> BTreeSet<ServerId> {
        self.processes.keys().map(|id| id.server_id).collect()
    }

    pub fn publish_members(&mut self) {
        let worker_count = self.worker_count;
        let members: Vec<_> = self
            .list_nodes()
            .into_iter()
            .map(|server_id| Member {
                server_id,
                worker_count,
            })
            .collect();
        self.processes.values_mut().for_each(|process| {
            process.stack.locator.set_members(&members);
            process.stack.handoff.retransmit_commits();
        });
    }

    pub fn iter_node(&mut self, node: u16) -> impl Iterator<Item = &mut Process> {
        let range = get_worker_id(node, 0)..=get_worker_id(node, u8::MAX);
        self.processes.range_mut(range).map(|(_, process)| process)
    }

    pub fn get_process(&mut self, node: u16, index: u8) -> &mut Process {
        self.processes.get_mut(&get_worker_id(node, index)).unwrap()
    }

    pub fn add_connections(
        &mut self,
        node: u16,
        count: usize,
        snapshot_size: usize,
    ) -> Vec<ConnectionKey> {
        let entry = Entry {
            role: Role::Running,
            epoch: 0,
            snapshot_size,
            movable_at: self.now,
        };
        (0..count)
            .map(|number| {
                let index = (number % usize::from(self.worker_count)) as u8;
                let key = generate_connection_key(&mut self.random, index, self.worker_count);
                assert_eq!(select_worker(key, self.worker_count), index);
                self.get_process(node, index)
                    .worker
                    .entries
                    .insert(key, entry);
                key
            })
            .collect()
    }

    /// The worker of `node` that has the connection `key`.
    pub fn find_owner(&self, node: u16, key: ConnectionKey) -> WorkerId {
        let mut workers = self
            .processes
            .iter()
            .filter(|(id, _)| id.server_id.0 == node);
        *workers
            .find(|(_, it)| it.worker.entries.contains_key(&key))
            .unwrap()
            .0
    }

    pub fn count_running(&mut self, node: u16) -> usize {
        let entries = self
            .iter_node(node)
            .flat_map(|process| process.worker.entries.values());
        entries.filter(|entry| entry.role == Role::Running).count()
    }

    pub fn get_max_stall(&self) -> Duration {
        self.stalls.values().copied().max().unwrap_or_default()
    }

    /// Makes one request, which lasts 5 s, for each of `keys` on the worker `source`.
    pub fn request_moves(
        &mut self,
        source: WorkerId,
        reason: MoveReason,
        destination: WorkerId,
        keys: &[ConnectionKey],
    ) {
        let deadline = self.now + milliseconds(5_000);
        let process = self.get_process(source.server_id.0, source.index);
        for &unit in keys {
            process.stack.handoff.request_move(MoveRequest {
                unit,
                reason,
                destination,
                deadline,
            });
        }
    }

    pub fn start_drain(&mut self, node: u16, targets: &[u16]) {
        let (now, targets): (_, Vec<_>) =
            (self.now, targets.iter().copied().map(ServerId).collect());
        self.iter_node(node)
            .for_each(|process| process.stack.start_drain(now, &targets, None));
    }

    /// Runs until the drain of `node` has finished, and returns its totals and the time taken.
    pub fn finish_drain(&mut self, node: u16) -> (DrainStatus, Duration) {
        let started_at = self.now;
        while !self
            .iter_node(node)
            .all(|process| process.stack.handoff.drain_status().is_finished)
        {
            assert!(
                self.now - started_at < milliseconds(20_000),
                "the drain did not finish"
            );
            self.run_for(milliseconds(1));
        }
        let mut total = DrainStatus::default();
        for process in self.iter_node(node) {
            process.stack.cancel_drain();
            let status = process.stack.handoff.drain_status();
            total.moved_count += status.moved_count;
            total.lost_count += status.lost_count;
            total.aborted_count += status.aborted_count;
            total.freeze_times.merge(&status.freeze_times);
            for (reason, count) in &status.refused_counts {
                *total.refused_counts.entry(*reason).or_default() += count;
            }
        }
        let elapsed = self.now - started_at;
        println!(
            "moved {}, aborted {}, lost {}, refused {:?} in {elapsed:?}; longest freeze {:?}",
            total.moved_count,
            total.aborted_count,
            total.lost_count,
            total.refused_counts,
            self.get_max_stall()
        );
        (total, elapsed)
    }

    pub fn drain(&mut self, node: u16, targets: &[u16]) -> (DrainStatus, Duration) {
        self.start_drain(node, targets);
        self.finish_drain(node)
    }

    pub fn apply_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Cut(from, to) => _ = self.blocked_routes.insert((from, to, false)),
            Fault::Block(from, to) => self
                .blocked_routes
                .extend([(from, to, false), (from, to, true)]),
            Fault::Pause(node, duration) => {
                let paused_until = self.now + duration;
                self.iter_node(node)
                    .for_each(|process| process.paused_until = paused_until);
            }
            Fault::Kill(node) => self.processes.retain(|id, _| id.server_id.0 != node),
        }
    }

    pub fn heal(&mut self) {
        self.blocked_routes.clear();
    }

    pub fn inject(&mut self, arrives_at: Instant, datagram: Datagram) {
        self.datagram_count += 1;
        self.in_flight
            .insert((arrives_at, self.datagram_count), datagram);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..10_000_000 {
            let timeouts = self
                .processes
                .iter()
                .map(|(id, p)| (p.stack.next_timeout().max(p.paused_until), *id));
            let (poll_at, id) = timeouts.min().unwrap();
            let arrives_at = self
                .in_flight
                .first_key_value()
                .map_or(Instant::NEVER, |(key, _)| key.0);
            self.now = self.now.max(poll_at.min(arrives_at).min(end));
            if arrives_at <= self.now {
                self.deliver_datagram();
            } else if poll_at <= self.now {
                self.call_stack(id, |stack, worker| stack.poll(worker.now, worker));
            } else {
                return;
            }
        }
        panic!("an endpoint keeps a timeout in the past");
    }

    fn deliver_datagram(&mut self) {
        let (_, datagram) = self.in_flight.pop_first().unwrap();
        match self.processes.get(&datagram.destination) {
            Some(process) if process.paused_until > self.now => {
                self.inject(process.paused_until, datagram)
            }
            Some(_) => self.call_stack(datagram.destination, |stack, worker| {
                stack.handle_message(worker.now, datagram.origin, &datagram.bytes, worker);
            }),
            None => {}
        }
    }

    fn call_stack(
        &mut self,
        id: WorkerId,
        call: impl FnOnce(&mut ProtocolStack<u32>, &mut Worker),
    ) {
        let Process {
            stack,
            worker,
            paused_until,
            ..
        } = self.processes.get_mut(&id).unwrap();
        worker.now = self.now;
        stack.channel.record_router_rtt(self.now, self.router_rtt);
        call(stack, worker);
        // A slow `save` advances the worker's clock.
        *paused_until = worker.now.max(*paused_until);
        let (mut outbox, steps) = (
            std::mem::take(&mut worker.outbox),
            std::mem::take(&mut worker.steps),
        );
        for (key, transition) in worker.transitions.drain(..) {
            match transition {
                Transition::Stopped => assert!(self.stopped_at.insert(key, self.now).is_none()),
                Transition::Started => {
                    let stopped_at = self
                        .stopped_at
                        .remove(&key)
                        .expect("a connection has two owners");
                    let stall = self.stalls.entry(key).or_default();
                    *stall = (*stall).max(self.now - stopped_at);
                }
            }
        }
        let reached = steps
            .iter()
            .find(|(step, _)| self.trigger.as_ref().is_some_and(|t| t.0 == *step));
        if let Some(&(_, sent_count)) = reached {
            outbox
                .drain(..sent_count)
                .for_each(|message| self.send(id, message));
            let (_, faults) = self.trigger.take().unwrap();
            faults.into_iter().for_each(|fault| self.apply_fault(fault));
        }
        outbox
            .into_iter()
            .for_each(|message| self.send(id, message));
    }

    fn send(&mut self, origin: WorkerId, (destination, route, bytes): (WorkerId, Route, Vec<u8>)) {
        let Some(process) = self.processes.get(&origin) else {
            return;
        };
        let sent_at = self.now.max(process.paused_until).as_micros() as f64;
        let free_at = self.link_free_at.entry(origin.server_id).or_default();
        *free_at = free_at.max(sent_at) + (bytes.len() + 80) as f64 * 1e6 / self.bytes_per_second;
        let is_relayed = route != Route::Direct;
        let mut arrives_at = Instant::from_micros(*free_at as u64)
            + self.one_way_delay * (1 + u32::from(is_relayed));
        if !self.queue_jitter.is_zero() {
            let nodes = (origin.server_id, destination.server_id);
            let last = self.last_messages.entry(nodes).or_default();
            if last.0 < self.now {
                arrives_at += (self.queue_jitter).mul_f64(self.random.random::<f64>().powi(2));
            }
            arrives_at = arrives_at.max(last.1);
            *last = (self.now, arrives_at);
        }
        let datagram = Datagram {
            origin,
            destination,
            bytes,
        };
        if let Some(record) = &mut self.record {
            record.push(datagram.clone());
        }
        self.sent_count += 1;
        if self.sent_count.is_multiple_of(self.loss_interval)
            || self.blocked_routes.contains(&(
                origin.server_id.0,
                destination.server_id.0,
                is_relayed,
            ))
            || matches!(route, Route::Relayed(attempt) if Some(attempt % 2) == self.dead_relay_index)
            || self.random.random_bool(self.loss_probability)
        {
            return;
        }
        let copy_count = 1 + usize::from(self.random.random_bool(self.duplicate_probability));
        for copy in std::iter::repeat_n(datagram, copy_count) {
            let jitter = self.jitter.mul_f64(self.random.random());
            self.inject(arrives_at + jitter, copy);
        }
    }
}
