//! The loop that feeds one [`Worker`] with datagrams, commands and time.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_fast_path::FastReceiver;
use quic_handoff_io::{Datagram, Moderator, Poller, ReceiveBatch, Timer, read_clock};
use quic_handoff_routing::Channel;
use quic_handoff_types::{ConnectionKey, Ecn, Instant};
use quic_handoff_worker::{NodeShared, Output, Worker, WorkerConfig};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;

use super::input_delay::InputDelay;
use super::local_tunnel::LocalBatch;
use super::machine::Packing;
use super::sockets::{HANDOFF, Sockets, TUNNEL};
use super::{Inspection, Message, PageRequest};
use crate::control::{Event, WorkerReport};
use crate::mailbox::Mailbox;

/// The messages read from a socket in one call.
const RECEIVE_SLOT_COUNT: usize = 32;
/// After this many bytes of client packets, the worker sends its replies and reads peer messages.
/// GRO can put 2 MB into one batch, and a frozen connection must not wait for all of it.
const SLICE_LENGTH: usize = 16 << 10;
/// The same during a handoff, which waits for the end of a slice three times.
const HANDOFF_SLICE_LENGTH: usize = 2 << 10;
/// The same while the worker only queues client packets.
const QUEUEING_SLICE_LENGTH: usize = 128 << 10;
/// How long it then reads before it serves them. A flood leaves a third of the time for that.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(1);
/// After this time, the rest of a batch waits for the next iteration. A starved worker needs seconds
/// for 2 MB, in which it would take no command and report no status.
const MAX_BATCH_TIME: Duration = Duration::from_millis(20);
/// How soon the worker tries again when the kernel has not taken or not yet sent its output.
const FLUSH_RETRY_DELAY: Duration = Duration::from_micros(100);
/// Iterations that are closer than this on average serve timers in passing. It is below the timer wheel's
/// tick, so timers alone never are.
const FREQUENT_ITERATION_GAP: Duration = Duration::from_micros(400);
/// How long a timer then waits for such an iteration before it causes a wake-up of its own.
const TIMER_SLACK: Duration = Duration::from_millis(1);

pub(super) struct EventLoop<A: Application> {
    index: usize,
    worker: Worker<A>,
    sockets: Sockets,
    poller: Poller,
    timer: Timer,
    moderator: Moderator,
    packing: Packing,
    messages: Receiver<Message>,
    control: Mailbox<Event>,
    handoff_batch: ReceiveBatch,
    client_batch: ReceiveBatch,
    /// While `client_batch` has unhandled datagrams: the index of its socket, and of the first of them.
    resume_position: Option<(usize, usize)>,
    local_batch: LocalBatch,
    is_status_requested: bool,
    input_delay: InputDelay,
}

impl<A: Application> EventLoop<A> {
    pub(super) fn new(
        (mut config, node): (WorkerConfig, NodeShared),
        application: A,
        mut sockets: Sockets,
        poller: Poller,
        messages: Receiver<Message>,
        control: Mailbox<Event>,
        packing: Packing,
    ) -> io::Result<Self> {
        let drain_duration = &mut config.handoff.drain_duration;
        *drain_duration = application.min_drain_duration().max(*drain_duration);
        sockets.run_queue_meter = packing.register_worker();
        Ok(Self {
            index: config.id.index.into(),
            worker: Worker::new(read_clock(), config, application, rand::make_rng())
                .with_node(&node),
            sockets,
            poller,
            timer: Timer::new()?,
            moderator: Moderator::default(),
            packing,
            messages,
            control,
            handoff_batch: ReceiveBatch::new(RECEIVE_SLOT_COUNT, ReceiveBatch::MAX_SLOT_SIZE),
            client_batch: ReceiveBatch::new(RECEIVE_SLOT_COUNT, ReceiveBatch::MAX_SLOT_SIZE),
            resume_position: None,
            local_batch: LocalBatch::default(),
            is_status_requested: false,
            input_delay: InputDelay::default(),
        })
    }

    /// Runs until [`Message::Stop`].
    pub(super) fn run(mut self) -> io::Result<()> {
        let mut deadline = Instant::default();
        let socket_count = self.sockets.count_sockets();
        let application_index = socket_count;
        let mut is_readable = vec![false; application_index + 1];
        let (mut previous_wake_time, mut mean_gap) = (Instant::default(), TIMER_SLACK);
        let mut slack = Duration::ZERO;
        let mut batch_time = Instant::default();
        loop {
            let mut reads_input = true;
            if batch_time.min(deadline) > read_clock() {
                reads_input = self.wait_for_batch(batch_time, &mut is_readable)?;
                deadline = Instant::default();
            }
            if reads_input {
                self.wait_for_input(deadline, slack, &mut is_readable)?;
            }
            let wake_time = read_clock();
            if self.handle_messages(wake_time).is_break() {
                return Ok(());
            }
            self.worker
                .set_input_watermark(wake_time - self.input_delay.get_estimate());
            if is_readable[HANDOFF] {
                receive_peer_messages(
                    &mut self.worker,
                    &mut self.sockets,
                    &mut self.handoff_batch,
                )?;
                // Held packets follow a COMMIT, and their replies then share packets with the new IDs.
                is_readable[TUNNEL] = reads_input;
            }
            self.receive_input(&is_readable[..socket_count])?;
            if self.worker.needs_peer_messages(read_clock()) {
                receive_peer_messages(
                    &mut self.worker,
                    &mut self.sockets,
                    &mut self.handoff_batch,
                )?;
            }
            let now = read_clock();
            deadline = self
                .worker
                .poll(now, is_readable[application_index], &mut self.sockets);
            let is_flushed = self.sockets.flush();
            if !is_flushed {
                deadline = deadline.min(now + FLUSH_RETRY_DELAY);
            }
            if self.resume_position.is_some() {
                deadline = now;
            }
            let end_time = read_clock();
            (self.worker).finish_iteration(wake_time..end_time, deadline, &mut self.sockets);
            let has_backlog = self.input_delay.finish_iteration(
                now - wake_time,
                end_time - wake_time,
                self.resume_position.is_some(),
            );
            if has_backlog {
                batch_time = Instant::default();
            } else if reads_input {
                batch_time = self.worker.get_next_batch_time();
            } else {
                deadline = deadline.min(batch_time);
            }
            self.is_status_requested |= self.worker.take_status_request();
            if reads_input && std::mem::take(&mut self.is_status_requested) {
                self.report_status(wake_time, is_flushed && self.resume_position.is_none());
            }
            let is_urgent = !is_flushed || self.worker.is_handoff_in_progress();
            let gap = wake_time - std::mem::replace(&mut previous_wake_time, wake_time);
            mean_gap = (15 * mean_gap + gap.min(4 * TIMER_SLACK)) / 16;
            slack = TIMER_SLACK * u32::from(mean_gap < FREQUENT_ITERATION_GAP && !is_urgent);
            (self.moderator).finish_iteration(wake_time, end_time, self.worker.count_connections());
            let is_busy = has_backlog || self.moderator.sleep_time().is_some();
            if is_busy || self.worker.is_handoff_in_progress() {
                self.packing.request_all_cores();
            }
        }
    }

    /// Waits until `batch_time`. Returns false if a handoff or a command needs the worker earlier.
    fn wait_for_batch(
        &mut self,
        batch_time: Instant,
        is_readable: &mut [bool],
    ) -> io::Result<bool> {
        let timeout = batch_time.min(self.worker.next_handoff_timeout()) - read_clock();
        let sources = [self.sockets.get_socket(HANDOFF)];
        is_readable.fill(false);
        is_readable[HANDOFF] = self.poller.wait(sources, timeout)?.count() > 0;
        Ok(read_clock() >= batch_time)
    }

    /// Waits for input, or until at most `slack` after `deadline`. Input can wait within `slack` too.
    fn wait_for_input(
        &mut self,
        deadline: Instant,
        slack: Duration,
        is_readable: &mut [bool],
    ) -> io::Result<()> {
        let now = read_clock();
        let mut should_block = deadline > now;
        if should_block && let Some(time) = self.moderator.sleep_time().filter(|it| *it < slack) {
            if self.poll_input(false, is_readable)? {
                return Ok(());
            }
            std::thread::sleep(time);
            should_block = false;
        } else if should_block {
            let latest = (deadline + slack).min(self.worker.next_handoff_timeout());
            self.timer.arm(now, deadline..=latest.max(deadline))?;
        }
        self.poll_input(should_block, is_readable).map(drop)
    }

    /// Returns whether there is input. `is_readable` has one element for each socket, and then one
    /// for the application.
    fn poll_input(&mut self, should_block: bool, is_readable: &mut [bool]) -> io::Result<bool> {
        let ring = self.sockets.fast_receiver.as_ref();
        let sources = (0..self.sockets.count_sockets())
            .map(|index| self.sockets.get_socket(index).as_fd())
            .chain(self.worker.get_wake_descriptor());
        let reported_count = sources.size_hint().0;
        let sources = sources
            .chain(should_block.then(|| self.timer.as_fd()))
            .chain(
                ring.filter(|_| should_block)
                    .map(FastReceiver::prepare_wait),
            );
        let timeout = if should_block {
            Duration::MAX
        } else {
            Duration::ZERO
        };
        is_readable.fill(false);
        for index in self.poller.wait(sources, timeout)? {
            if index < reported_count {
                is_readable[index] = true;
            }
        }
        Ok(is_readable.contains(&true) || ring.is_some_and(FastReceiver::has_input))
    }

    fn handle_messages(&mut self, now: Instant) -> ControlFlow<()> {
        let mut page_requests = Vec::new();
        // A reply fails only if the caller has stopped waiting.
        while let Ok(message) = self.messages.try_recv() {
            match message {
                Message::Command(command) => self.worker.handle_command(now, command),
                Message::ReportStatus => {
                    self.is_status_requested = true;
                    self.worker
                        .set_clock_origin(crate::settings::read_clock_origin());
                }
                Message::GetPage(cursor, request) => page_requests.push((cursor, request)),
                Message::StartSearch(search, reply) => {
                    self.worker.start_search(search);
                    let _ = reply.send(());
                }
                Message::CloseConnection { key, reply } => {
                    let _ = reply.send(self.worker.close_connection(now, key));
                }
                Message::InspectConnection { key, reply } => {
                    let _ = reply.send(self.inspect_connection(now, key));
                }
                Message::CollectQlog { key, reply } => {
                    let connection = self.worker.access_transport(key);
                    let _ = reply.send(connection.map(|connection| connection.collect_qlog(now)));
                }
                Message::CheckDependencies(dependencies, reply) => {
                    let _ = reply.send(self.worker.check_dependencies(&dependencies));
                }
                Message::SetReceiving(is_receiving) => self.sockets.set_receiving(is_receiving),
                Message::SetRemovedNodes(ids) => self.worker.handle_removed_nodes(&ids),
                Message::GetIdRotation(reply) => {
                    let _ = reply.send(self.worker.get_id_rotation());
                }
                Message::GetSettingsReloader(reply) => {
                    let method = || self.worker.application().settings_reloader();
                    let _ = reply.send(catch_unwind(AssertUnwindSafe(method)));
                }
                Message::Stop => return ControlFlow::Break(()),
            }
        }
        // They follow the loop, so that packets are read before the next page of each search.
        for (cursor, request) in page_requests {
            match request {
                PageRequest::Keys(reply) => drop(reply.send(self.worker.list_keys(cursor))),
                PageRequest::Reports(search, reply) => {
                    drop(reply.send(self.worker.find_connections(now, search, cursor)))
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn inspect_connection(&self, now: Instant, key: ConnectionKey) -> Option<Inspection> {
        let report = self.worker.report_connection(now, key)?;
        let snapshot = self.worker.inspect_connection(now, key);
        Some(Inspection {
            report,
            snapshot: snapshot.map(Box::new),
        })
    }

    /// Handles one batch from each source of client packets. A worker that queues them gets further
    /// batches, so that it can choose between all packets that wait.
    fn receive_input(&mut self, is_readable: &[bool]) -> io::Result<()> {
        let end_time = (self.worker.is_queueing_input()).then(|| read_clock() + MAX_QUEUEING_TIME);
        loop {
            self.receive_client_packets(is_readable)?;
            self.receive_local_packets()?;
            self.receive_steered_packets()?;
            if end_time.is_none_or(|time| read_clock() >= time)
                || self.resume_position.is_some()
                || !self.input_delay.take_backlog()
            {
                return Ok(());
            }
        }
    }

    /// Handles one batch from each readable socket, or continues where [`MAX_BATCH_TIME`] ended that.
    fn receive_client_packets(&mut self, is_readable: &[bool]) -> io::Result<()> {
        let mut first_index = TUNNEL;
        if let Some((index, start)) = self.resume_position {
            self.handle_client_batch(index, start)?;
            first_index = index + 1;
        }
        for index in (first_index..is_readable.len()).filter(|&index| is_readable[index]) {
            if self.resume_position.is_some() {
                break;
            }
            let count = self.client_batch.receive(self.sockets.get_socket(index))?;
            self.moderator.record_datagrams(count);
            self.input_delay.record_batch(self.client_batch.is_full());
            self.handle_client_batch(index, 0)?;
        }
        Ok(())
    }

    /// Handles the datagrams of `client_batch` from `start` on. `index` is that of their socket.
    fn handle_client_batch(&mut self, index: usize, start: usize) -> io::Result<()> {
        let timeout = match self.worker.is_queueing_input() {
            true => MAX_QUEUEING_TIME,
            false => MAX_BATCH_TIME,
        };
        let handled_count = handle_client_packets(
            &mut self.worker,
            &mut self.sockets,
            &mut self.handoff_batch,
            if index == TUNNEL {
                Source::Tunnel
            } else {
                Source::Balancer
            },
            self.client_batch.iter_mut().skip(start),
            timeout,
        )?;
        self.resume_position = handled_count.map(|count| (index, start + count));
        Ok(())
    }

    fn receive_local_packets(&mut self) -> io::Result<()> {
        let source = (self.sockets.local_tunnel).receive_batch(self.index, &mut self.local_batch);
        let datagrams = self.local_batch.iter_mut().map(|payload| Datagram {
            source,
            ecn: Ecn::NotEct,
            receive_time: None,
            payload,
        });
        if datagrams.len() == 0 {
            return Ok(());
        }
        self.moderator.record_datagrams(datagrams.len());
        handle_client_packets(
            &mut self.worker,
            &mut self.sockets,
            &mut self.handoff_batch,
            Source::Tunnel,
            datagrams,
            Duration::MAX,
        )
        .map(drop)
    }

    fn receive_steered_packets(&mut self) -> io::Result<()> {
        let Some(mut receiver) = self.sockets.fast_receiver.take() else {
            return Ok(());
        };
        self.input_delay.record_batch(receiver.receive());
        self.moderator.record_datagrams(receiver.batch_size());
        let source = if receiver.is_from_routers() {
            Source::Router
        } else {
            Source::Balancer
        };
        let datagrams = receiver.iter_mut();
        handle_client_packets(
            &mut self.worker,
            &mut self.sockets,
            &mut self.handoff_batch,
            source,
            datagrams,
            Duration::MAX,
        )?;
        self.sockets.fast_receiver = Some(receiver);
        Ok(())
    }

    fn report_status(&mut self, sample_time: Instant, is_flushed: bool) {
        // A cipher can leave a packet key on the stack. The padding of the report would carry it to
        // the heap, where it outlives its connection.
        zeroize::zeroize_stack::<{ 32 << 10 }>();
        self.send_report(sample_time, is_flushed);
    }

    /// It builds the report in a frame of its own, which the caller has cleared.
    #[inline(never)]
    fn send_report(&mut self, sample_time: Instant, is_flushed: bool) {
        let mut status = self.worker.get_status();
        // Forwarded packets that wait in a send queue are still held by this node.
        status.transfers.is_idle &= is_flushed && self.worker.is_application_idle();
        let application_metrics = self.worker.collect_application_metrics();
        let report = WorkerReport {
            application_metrics,
            worker_index: self.index,
            sample_time,
            status,
            sockets: self.sockets.sum_counters(),
            forwarder_macs: (self.sockets.fast_receiver.as_mut())
                .map(FastReceiver::take_forwarder_macs),
        };
        self.control.post(Event::Status(Box::new(report)));
    }
}

/// What has brought a batch of client packets.
#[derive(Clone, Copy)]
enum Source {
    Tunnel,
    /// A router's fast path.
    Router,
    Balancer,
}

/// Passes `datagrams` to the worker in slices, between which it sends and reads peer messages.
/// If `timeout` ends before the last slice, it returns how many datagrams it has passed.
fn handle_client_packets<'a>(
    worker: &mut Worker<impl Application>,
    sockets: &mut Sockets,
    handoff_batch: &mut ReceiveBatch,
    source: Source,
    datagrams: impl Iterator<Item = Datagram<'a>>,
    timeout: Duration,
) -> io::Result<Option<usize>> {
    let mut datagrams = datagrams.peekable();
    let (start_time, mut count) = (read_clock(), 0);
    let mut now = start_time;
    while now - start_time < timeout {
        let max_length = if worker.is_queueing_input() {
            QUEUEING_SLICE_LENGTH
        } else if worker.is_handoff_in_progress() || worker.needs_short_slices(now) {
            HANDOFF_SLICE_LENGTH
        } else {
            SLICE_LENGTH
        };
        let mut slice_length = 0;
        let slice = std::iter::from_fn(|| {
            let datagram = datagrams.next_if(|_| slice_length < max_length)?;
            slice_length += datagram.payload.len();
            count += 1;
            Some((datagram.source, datagram.ecn, datagram.payload))
        });
        match source {
            Source::Tunnel => {
                let payloads = slice.map(|(_, _, payload)| payload);
                worker.handle_site_datagrams(now, Channel::Tunnel, payloads, sockets);
            }
            Source::Router => worker.handle_routed_datagrams(now, slice, sockets),
            Source::Balancer => worker.handle_service_datagrams(now, slice, sockets),
        }
        if datagrams.peek().is_none() {
            return Ok(None);
        }
        receive_peer_messages(worker, sockets, handoff_batch)?;
        if !worker.is_queueing_input() {
            worker.poll(read_clock(), false, sockets);
        }
        sockets.flush();
        now = read_clock();
    }
    Ok(Some(count))
}

fn receive_peer_messages(
    worker: &mut Worker<impl Application>,
    sockets: &mut Sockets,
    batch: &mut ReceiveBatch,
) -> io::Result<()> {
    loop {
        batch.receive(sockets.get_socket(HANDOFF))?;
        for datagram in batch.iter_mut() {
            worker.handle_site_datagram(read_clock(), Channel::Handoff, datagram.payload, sockets);
        }
        worker.poll_handoffs(read_clock(), sockets);
        sockets.flush_peer_messages();
        let now = read_clock();
        let Some(wake_time) = worker.poll_handoff_wait(now, sockets) else {
            return Ok(());
        };
        // COMMIT waits until the connections' last packets have left.
        sockets.flush();
        let timeout = Timespec::try_from(wake_time - now).map_err(io::Error::other)?;
        let socket = sockets.get_socket(HANDOFF);
        match rustix::event::poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
}
