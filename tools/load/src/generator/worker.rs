//! One thread's share of a generator: its clients, sockets and timers.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use quic_handoff_history::{ClientRecord, HistoryWriter};
use quic_handoff_io::{Poller, ReceiveBatch, read_clock};
use quic_handoff_types::{Instant, TimerWheel};

use super::sockets::SocketSet;
use super::{GeneratorOptions, Progress};
use crate::{Client, ClientOptions, ClientProfile, Connector, Outcome, Report, read_client_id};

/// Bounds how long new handshakes delay the thread's established connections.
const MAX_HANDSHAKES_PER_ITERATION: usize = 4;
/// The resolution of timers, and the period at which a busy thread wakes.
pub(super) const TICK: Duration = Duration::from_micros(200);
const MAX_WAIT_TIME: Duration = TICK.saturating_mul(25);
const HISTORY_BUFFER_BYTES: usize = 1 << 16;
/// Spreads the final requests and closes, which would otherwise be one burst.
const FINISH_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Clone)]
pub(super) enum Command {
    SetWindow(Instant, Instant),
    /// Applies an action to the clients whose index in the generator is in the range.
    Apply(Range<usize>, Action),
    /// Confirms that every earlier command has taken effect.
    Acknowledge(Sender<()>),
    Stop,
}

#[derive(Clone, Copy)]
pub(super) enum Action {
    SetBlackhole(bool),
    Rebind,
    UpdateKeys,
    Reconnect,
}

/// What all threads of a generator share.
pub(super) struct Shared {
    pub options: GeneratorOptions,
    pub connector: Connector,
    /// The wall clock less the monotonic clock.
    pub wall_clock_offset_us: u64,
    /// Ends every client at once. It is no [`Command`], which an overloaded thread reads seconds late.
    pub is_aborted: AtomicBool,
}

/// One of the generator's connections, and its successors.
struct Slot {
    client: Option<Box<Client>>,
    profile: ClientProfile,
    generation: u32,
    is_frequent: bool,
    is_ready: bool,
    has_moved: bool,
    /// Whether any connection of this slot has had its first reply or has failed.
    is_settled: bool,
    /// Whether it has lost a connection in the window, and no successor has had a reply yet.
    is_recovering: bool,
}

pub(super) struct Worker {
    shared: Arc<Shared>,
    thread_index: usize,
    commands: Receiver<Command>,
    slots: Vec<Slot>,
    poller: Poller,
    sockets: SocketSet,
    wheel: TimerWheel<{ TICK.as_micros() as u64 }>,
    connect_queue: VecDeque<usize>,
    reconnect_queue: VecDeque<usize>,
    next_connect_at: Instant,
    pending_handshake_count: usize,
    window: Option<(Instant, Instant)>,
    /// After the stop command: the next slot to finish, and when.
    next_finish: Option<(usize, Instant)>,
    transmit_buffer: Vec<u8>,
    history_buffer: Vec<u8>,
    history_writer: Option<HistoryWriter<File>>,
    /// Buffers for one iteration.
    readable_indices: Vec<usize>,
    expired_slots: Vec<u32>,
    progress: Progress,
    pub published_progress: Arc<Mutex<Progress>>,
    report: Report,
}

impl Worker {
    pub fn new(
        shared: Arc<Shared>,
        thread_index: usize,
        profiles: Vec<ClientProfile>,
        poller: Poller,
        commands: Receiver<Command>,
    ) -> io::Result<Self> {
        let create_slot = |profile: ClientProfile| Slot {
            client: None,
            is_frequent: profile.is_frequent(),
            profile,
            generation: 0,
            is_ready: false,
            has_moved: false,
            is_settled: false,
            is_recovering: false,
        };
        let slots: Vec<_> = profiles.into_iter().map(create_slot).collect();
        let options = &shared.options;
        // Rebinding needs a second socket.
        let socket_count = (options.socket_count / options.thread_count)
            .min(slots.len())
            .max(2);
        let min_rtt = slots.iter().map(|slot| slot.profile.rtt).min();
        let history_directory = options.history_directory.as_deref();
        let now = read_clock();
        Ok(Self {
            thread_index,
            commands,
            sockets: SocketSet::connect(options, socket_count, min_rtt.unwrap_or_default())?,
            poller,
            wheel: TimerWheel::new(now),
            connect_queue: (0..slots.len()).collect(),
            reconnect_queue: VecDeque::new(),
            next_connect_at: now,
            pending_handshake_count: 0,
            window: None,
            next_finish: None,
            transmit_buffer: Vec::new(),
            history_buffer: Vec::new(),
            history_writer: history_directory
                .map(HistoryWriter::create_in::<ClientRecord>)
                .transpose()?,
            readable_indices: Vec::new(),
            expired_slots: Vec::new(),
            progress: Progress::default(),
            published_progress: Arc::default(),
            report: Report::default(),
            slots,
            shared,
        })
    }

    /// Does the work that is due, after waiting for some if `may_block` is set. It breaks when every
    /// client is done after [`Command::Stop`], or when the command channel is closed.
    pub fn run_iteration(
        &mut self,
        batch: &mut ReceiveBatch,
        may_block: bool,
    ) -> io::Result<ControlFlow<()>> {
        if self.is_aborted() {
            self.abandon_clients();
            return Ok(ControlFlow::Break(()));
        }
        match self.commands.try_recv() {
            Ok(command) => self.handle_command(command),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Ok(ControlFlow::Break(())),
        }
        if self.next_finish.is_some() && self.progress.open_count == 0 {
            return Ok(ControlFlow::Break(()));
        }
        let deadline = if may_block && self.reconnect_queue.is_empty() {
            (self.wheel.next_deadline()).min(self.wheel.next_tick_time() + MAX_WAIT_TIME)
        } else {
            Instant::default()
        };
        let mut indices = std::mem::take(&mut self.readable_indices);
        (self.sockets).wait_for_input(&mut self.poller, deadline, &mut indices)?;
        for socket_index in indices.drain(..) {
            self.receive_datagrams(socket_index, batch);
        }
        self.readable_indices = indices;
        let mut expired_slots = std::mem::take(&mut self.expired_slots);
        self.wheel.expire(read_clock(), &mut expired_slots);
        for (position, &slot) in expired_slots.iter().enumerate() {
            if self.is_aborted() {
                break;
            }
            let next_slot = expired_slots.get(position + 1);
            if let Some(client) =
                next_slot.and_then(|&it| self.slots[it as usize].client.as_deref())
            {
                prefetch_client(client);
            }
            self.handle_timer(slot as usize);
        }
        expired_slots.clear();
        self.expired_slots = expired_slots;
        self.start_handshakes();
        self.finish_clients();
        *(self.published_progress.lock()).expect("no thread panics with the lock") = self.progress;
        if self.history_buffer.len() >= HISTORY_BUFFER_BYTES {
            self.flush_history()?;
        }
        Ok(ControlFlow::Continue(()))
    }

    fn is_aborted(&self) -> bool {
        self.shared.is_aborted.load(Ordering::Relaxed)
    }

    /// Closes the open connections, and reports what they have verified so far.
    fn abandon_clients(&mut self) {
        let now = read_clock();
        for slot in 0..self.slots.len() {
            if let Some(client) = &mut self.slots[slot].client {
                let deadline = client.next_timeout();
                client.abandon(now);
                self.report.unfinished_count += 1;
                if deadline < now {
                    self.record_lag(deadline, now);
                }
                self.flush_client(slot, now);
            }
        }
    }

    pub fn next_tick_time(&self) -> Instant {
        self.wheel.next_tick_time()
    }

    pub fn into_report(mut self) -> io::Result<Report> {
        self.flush_history()?;
        for _ in self.slots.iter().filter(|slot| slot.is_recovering) {
            self.report.recovery.served.record_infinity();
        }
        self.report.socket_drop_count = self.sockets.count_drops()?;
        Ok(self.report)
    }

    fn flush_history(&mut self) -> io::Result<()> {
        if let Some(writer) = &self.history_writer {
            writer.output().write_all(&self.history_buffer)?;
        }
        self.history_buffer.clear();
        Ok(())
    }

    fn compute_client_index(&self, slot: usize) -> usize {
        slot * self.shared.options.thread_count + self.thread_index
    }

    fn find_slot(&self, datagram: &[u8]) -> Option<usize> {
        let options = &self.shared.options;
        let index = read_client_id(datagram)?.wrapping_sub(options.first_client_id) as usize;
        Some(index / options.thread_count).filter(|&slot| slot < self.slots.len())
    }

    fn handle_command(&mut self, command: Command) {
        let now = read_clock();
        match command {
            Command::SetWindow(start, end) => {
                self.window = Some((start, end));
                for client in self
                    .slots
                    .iter_mut()
                    .filter_map(|slot| slot.client.as_mut())
                {
                    client.set_window(start, end);
                }
            }
            Command::Apply(range, action) => {
                for slot in 0..self.slots.len() {
                    if range.contains(&self.compute_client_index(slot)) {
                        self.apply_action(slot, action, now);
                    }
                }
            }
            Command::Acknowledge(sender) => _ = sender.send(()),
            Command::Stop => {
                self.connect_queue.clear();
                self.reconnect_queue.clear();
                self.next_finish = Some((0, now));
            }
        }
    }

    fn apply_action(&mut self, slot: usize, action: Action, command_time: Instant) {
        let Some(client) = &mut self.slots[slot].client else {
            return;
        };
        match action {
            Action::SetBlackhole(is_blackhole) => client.set_blackhole(is_blackhole),
            Action::Rebind => client.rebind(),
            Action::UpdateKeys => client.update_keys(),
            Action::Reconnect => client.abandon(read_clock()),
        }
        self.flush_client(slot, read_clock());
        if let Action::Reconnect = action {
            self.connect_client(slot, Some(command_time));
        }
    }

    fn receive_datagrams(&mut self, socket_index: usize, batch: &mut ReceiveBatch) {
        // An error reports an ICMP message, which QUIC clients treat as loss.
        while !self.is_aborted() && batch.receive(&self.sockets.sockets[socket_index]).is_ok() {
            // In this order, a preemption between the two calls cannot hide delay.
            let (wall_time, read_time) = (SystemTime::now(), read_clock());
            for datagram in batch.iter_mut() {
                let age = (datagram.receive_time).and_then(|it| wall_time.duration_since(it).ok());
                let arrival_time = read_time - age.unwrap_or_default();
                if let Some(slot) = self.find_slot(datagram.payload) {
                    self.deliver_datagram(slot, socket_index, datagram.payload, arrival_time);
                    continue;
                }
                // Any client of this socket may hold the token of a stateless reset.
                self.report.unroutable_packet_count += 1;
                for slot in 0..self.slots.len() {
                    let path = self.slots[slot].client.as_ref().map(|client| client.path());
                    if path.is_some_and(|it| self.sockets.select_index(slot, it) == socket_index) {
                        self.deliver_datagram(slot, socket_index, datagram.payload, arrival_time);
                    }
                }
            }
            if !batch.is_full() {
                break;
            }
        }
    }

    fn deliver_datagram(
        &mut self,
        slot: usize,
        socket_index: usize,
        bytes: &[u8],
        arrival_time: Instant,
    ) {
        let Some(client) = &mut self.slots[slot].client else {
            return;
        };
        let is_current = self.sockets.select_index(slot, client.path()) == socket_index;
        let path = client.path().wrapping_sub((!is_current).into());
        client.handle_datagram(arrival_time, path, bytes);
        let deadline = Some(client.next_timeout()).filter(|&deadline| deadline > arrival_time);
        self.wheel.set(slot as u32, deadline.unwrap_or_default());
    }

    fn handle_timer(&mut self, slot: usize) {
        let Some(client) = &mut self.slots[slot].client else {
            return;
        };
        let (now, deadline) = (read_clock(), client.next_timeout());
        if deadline > now {
            return self.wheel.set(slot as u32, deadline);
        }
        let before = client.summary().counters;
        client.handle_timeout(now);
        let after = &client.summary().counters;
        self.progress.reply_count += after.replies_verified - before.replies_verified;
        self.progress.byte_count += after.bytes_verified - before.bytes_verified;
        self.record_lag(deadline, now);
        self.flush_client(slot, now);
    }

    fn record_lag(&mut self, deadline: Instant, now: Instant) {
        let lag = now - deadline;
        if self
            .window
            .is_some_and(|(start, end)| now >= start && deadline <= end)
        {
            self.report.lag.record_duration(lag);
        }
        if lag > 2 * TICK {
            let unix_us = deadline.as_micros() + self.shared.wall_clock_offset_us;
            let bucket = self.report.timeline.get_bucket(unix_us);
            bucket.max_lag_us = bucket.max_lag_us.max(lag.as_micros() as u64);
        }
    }

    /// Sends a client's packets, collects its measurements, and sets its timer or retires it.
    fn flush_client(&mut self, index: usize, now: Instant) {
        let slot = &mut self.slots[index];
        let client = slot
            .client
            .as_mut()
            .expect("the caller has checked the slot");
        while let Some(path) = client.poll_transmit(now, &mut self.transmit_buffer) {
            self.sockets
                .send_datagram(index, path, &self.transmit_buffer);
        }
        client.drain_history(&mut self.history_buffer);
        let clock_offset_us = self.shared.wall_clock_offset_us;
        let timeline = &mut self.report.timeline;
        let is_headline = slot.is_frequent && !client.summary().is_impaired;
        for sample in client.drain_samples().filter(|_| is_headline) {
            let bucket = timeline.get_bucket(sample.scheduled_at.as_micros() + clock_offset_us);
            bucket.record_delay(sample.delay);
            if sample.is_in_window {
                self.report.delay.record_duration(sample.delay);
            }
        }
        if !slot.has_moved && client.summary().moved_at.is_some() {
            slot.has_moved = true;
            self.progress.moved_count += 1;
            timeline
                .get_bucket(now.as_micros() + clock_offset_us)
                .moved_count += 1;
        }
        if !slot.is_ready && (client.is_ready() || client.is_done()) {
            slot.is_ready = true;
            self.pending_handshake_count -= 1;
            self.progress.established_count += u64::from(client.is_ready());
            if !client.abandons_handshake() {
                self.progress.settled_count += u64::from(!slot.is_settled);
                slot.is_settled = true;
            }
            if client.is_ready()
                && std::mem::take(&mut slot.is_recovering)
                && let Some((start, _)) = self.window
            {
                self.report.recovery.served.record_duration(now - start);
            }
        }
        if client.is_done() {
            self.retire_client(index);
        } else {
            self.wheel.set(index as u32, client.next_timeout());
        }
    }

    fn retire_client(&mut self, slot: usize) {
        let client = self.slots[slot]
            .client
            .take()
            .expect("the caller has checked the slot");
        self.progress.open_count -= 1;
        self.report.add_client(&client);
        let is_lost = matches!(client.summary().outcome, Outcome::Lost(_));
        let is_active = self.slots[slot].is_frequent && !client.summary().is_impaired;
        if let Some((start, _)) = self.window.filter(|_| is_lost && is_active) {
            let elapsed = read_clock() - start;
            self.report.recovery.told.record_duration(elapsed);
            self.slots[slot].is_recovering = true;
        }
        let is_replaced = match client.summary().outcome {
            Outcome::Completed => true,
            Outcome::Open | Outcome::Abandoned => client.abandons_handshake(),
            Outcome::ConnectFailed(_) | Outcome::Lost(_) | Outcome::Violation(_) => {
                self.progress.failed_count += 1;
                self.shared.options.replaces_failed_connections
            }
        };
        if self.next_finish.is_some() {
            return;
        }
        if is_lost && self.shared.options.reconnects_at_once {
            self.reconnect_queue.push_back(slot);
        } else if is_replaced {
            self.connect_queue.push_back(slot);
        }
    }

    fn start_handshakes(&mut self) {
        let now = read_clock();
        let options = &self.shared.options;
        let interval = Duration::from_secs(options.thread_count as u64) / options.handshake_rate;
        self.next_connect_at = self.next_connect_at.max(now - MAX_WAIT_TIME);
        for _ in 0..MAX_HANDSHAKES_PER_ITERATION {
            if let Some(slot) = self.reconnect_queue.pop_front() {
                self.connect_client(slot, None);
            } else if self.next_connect_at <= now
                && self.pending_handshake_count < self.shared.options.max_pending_handshakes
                && let Some(slot) = self.connect_queue.pop_front()
            {
                self.next_connect_at += interval;
                self.connect_client(slot, None);
            }
        }
    }

    fn connect_client(&mut self, index: usize, schedule_start: Option<Instant>) {
        let shared = &self.shared.options;
        let options = ClientOptions {
            client_id: shared
                .first_client_id
                .wrapping_add(self.compute_client_index(index) as u32),
            generation: self.slots[index].generation,
            seed: shared.seed,
            initial_id_salt: rand::random(),
            records_history: self.history_writer.is_some(),
            history_clock_offset_us: self.shared.wall_clock_offset_us,
            records_samples: self.slots[index].is_frequent,
            schedule_start,
            waits_for_handshake_done: shared.waits_for_handshake_done,
        };
        let slot = &mut self.slots[index];
        let now = read_clock();
        let mut client =
            Client::connect(&self.shared.connector, slot.profile.clone(), options, now);
        if let Some((start, end)) = self.window {
            client.set_window(start, end);
        }
        slot.client = Some(Box::new(client));
        slot.generation = slot.generation.wrapping_add(1);
        slot.is_ready = false;
        slot.has_moved = false;
        self.pending_handshake_count += 1;
        self.progress.open_count += 1;
        self.flush_client(index, now);
    }

    fn finish_clients(&mut self) {
        while let Some((slot, due_at)) = self.next_finish
            && slot < self.slots.len()
            && due_at <= read_clock()
        {
            self.next_finish = Some((slot + 1, due_at + FINISH_INTERVAL));
            if let Some(client) = &mut self.slots[slot].client {
                let now = read_clock();
                client.finish(now);
                self.flush_client(slot, now);
            }
        }
    }
}

/// A client's state is rarely in the cache when its timer fires. Loading all of it in parallel
/// is faster than missing on one field after another.
#[allow(unsafe_code, reason = "a measured hot spot")]
fn prefetch_client(client: &Client) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<Client>()).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        let address = std::ptr::from_ref(client).cast::<i8>().wrapping_add(offset);
        // SAFETY: a prefetch never faults and has no effect on the program's state.
        unsafe { _mm_prefetch(address, _MM_HINT_T1) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = client;
}
