//! Runs many clients on threads and UDP sockets.

mod assignment;
mod sockets;
mod thread;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_history::{KEY_LOG_FILE_NAME, read_wall_clock};
use quic_handoff_io::{Poller, SmallPageGuard, Waker, read_clock};
use quic_handoff_types::Instant;

use crate::workload::check_range;
use crate::{Connector, KeyLogFile, Report, TlsOptions, Workload};
use thread::{Task, spawn_thread};
use worker::{Action, Command, Shared, Worker};

const MAX_CONNECTION_COUNT: usize = 1_000_000;
/// About what one thread carries of the reference workload while it is half busy.
const CONNECTIONS_PER_THREAD: usize = 1000;
/// How often [`Generator::stop_unless`] calls its predicate.
const ABORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The settings of a [`Generator`].
#[derive(Clone, Debug)]
pub struct GeneratorOptions {
    /// The service address.
    pub server_address: SocketAddr,
    /// Whether replies may come from another address than `server_address`.
    pub accepts_any_reply_source: bool,
    /// How clients authenticate the server.
    pub tls: TlsOptions,
    /// What clients do.
    pub workload: Workload,
    /// How many connections are open at once.
    pub connection_count: usize,
    /// The number of threads.
    pub thread_count: usize,
    /// Whether each thread gets the same mix of classes, instead of a random one. Set it when the
    /// threads are nearly saturated, because the busiest one then decides the measured stall
    /// (`journal/load-generator.md`). Without it, a client's class does not depend on `thread_count`.
    pub balances_threads: bool,
    /// The number of UDP sockets, and so of client ports. Each thread has at least 2.
    pub socket_count: usize,
    /// The most handshakes a second.
    pub handshake_rate: u32,
    /// Connections of one thread that may be waiting for their first reply.
    pub max_pending_handshakes: usize,
    /// Determines the schedule, the sizes and the injected faults.
    pub seed: u64,
    /// The `client_id` of the first client. Generators that share a history directory need disjoint
    /// ranges.
    pub first_client_id: u32,
    /// Whether a new connection replaces one that failed.
    pub replaces_failed_connections: bool,
    /// Whether a client that has lost its connection connects again without regard to
    /// `handshake_rate` or to other handshakes, as independent clients do.
    pub reconnects_at_once: bool,
    /// Whether a client's traffic starts only when HANDSHAKE_DONE has arrived. A server may drop a
    /// packet that overtakes the client's Finished
    /// ([RFC 9001 §5.7](https://www.rfc-editor.org/rfc/rfc9001#section-5.7)).
    pub waits_for_handshake_done: bool,
    /// An existing directory that receives the client history and the key log.
    pub history_directory: Option<PathBuf>,
}

impl GeneratorOptions {
    /// Options with a thread count that suits `connection_count` and this machine.
    pub fn new(
        server_address: SocketAddr,
        tls: TlsOptions,
        workload: Workload,
        connection_count: usize,
    ) -> Self {
        let max_thread_count = count_cores().div_ceil(2);
        Self {
            server_address,
            accepts_any_reply_source: false,
            tls,
            workload,
            connection_count,
            thread_count: connection_count
                .div_ceil(CONNECTIONS_PER_THREAD)
                .clamp(1, max_thread_count),
            balances_threads: false,
            socket_count: 256,
            handshake_rate: 8000,
            max_pending_handshakes: 128,
            seed: 1,
            first_client_id: 0,
            replaces_failed_connections: false,
            reconnects_at_once: false,
            waits_for_handshake_done: false,
            history_directory: None,
        }
    }
}

/// Running totals of a [`Generator`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Connections that are open or in their handshake.
    pub open_count: u64,
    /// Of the initial connections, those that had their first reply or failed.
    pub settled_count: u64,
    /// Connections that had their first reply, including replacements.
    pub established_count: u64,
    /// Connections that failed to connect, were lost or saw a violation.
    pub failed_count: u64,
    /// Connections that saw a second `server_id`.
    pub moved_count: u64,
    /// Verified echo responses and datagram replies.
    pub reply_count: u64,
    /// Verified bytes.
    pub byte_count: u64,
}

struct WorkerHandle {
    commands: mpsc::Sender<Command>,
    waker: Waker,
    progress: Arc<Mutex<Progress>>,
    thread: mpsc::Sender<Task>,
}

/// Clients that run in the background. Dropping the generator ends them without a close.
pub struct Generator {
    shared: Arc<Shared>,
    workers: Vec<WorkerHandle>,
    /// One result from each worker. The mutex makes the generator `Sync`.
    results: Mutex<mpsc::Receiver<io::Result<Report>>>,
    window_start: Instant,
    small_page_guard: Option<SmallPageGuard>,
}

impl Generator {
    /// Starts the threads, which connect at `handshake_rate`.
    pub fn start(options: GeneratorOptions) -> Result<Self> {
        Self::start_beside(options, None)
    }

    /// Like [`Generator::start`], but it uses the threads of `other` before it starts new ones.
    pub fn start_beside(mut options: GeneratorOptions, other: Option<&Self>) -> Result<Self> {
        check_range(
            "the connection count",
            options.connection_count,
            1,
            MAX_CONNECTION_COUNT,
        )?;
        check_range("the thread count", options.thread_count, 1, 256)?;
        check_range("the socket count", options.socket_count, 1, 30_000)?;
        check_range("the handshake rate", options.handshake_rate, 1, 10_000_000)?;
        if let Some(directory) = &options.history_directory {
            let key_log = KeyLogFile::create(&directory.join(KEY_LOG_FILE_NAME))?;
            options.tls.key_log = Some(Arc::new(key_log));
        }
        let thread_profiles = assignment::assign_clients(&options);
        let shared = Arc::new(Shared {
            connector: Connector::new(&options.workload, &options.tls, options.server_address)?,
            options,
            wall_clock_offset_us: read_wall_clock().saturating_sub(read_clock().as_micros()),
            is_aborted: AtomicBool::new(false),
        });
        let (result_sender, results) = mpsc::channel();
        let start_worker = |(index, profiles)| {
            let poller = Poller::new()?;
            let waker = poller.waker();
            let (commands, receiver) = mpsc::channel();
            let worker = Worker::new(shared.clone(), index, profiles, poller, receiver)?;
            let progress = worker.published_progress.clone();
            let thread = match other.and_then(|other| other.workers.get(index)) {
                Some(handle) => handle.thread.clone(),
                None => spawn_thread(index)?,
            };
            // If the thread has panicked, `stop` reports that.
            thread.send((worker, result_sender.clone())).ok();
            Ok(WorkerHandle {
                commands,
                waker,
                progress,
                thread,
            })
        };
        let workers = (thread_profiles.into_iter().enumerate())
            .map(start_worker)
            .collect::<io::Result<_>>();
        Ok(Self {
            workers: workers.with_context(|| {
                format!("cannot start clients for {}", shared.options.server_address)
            })?,
            results: Mutex::new(results),
            shared,
            window_start: Instant::NEVER,
            small_page_guard: None,
        })
    }

    /// The totals so far.
    pub fn get_progress(&self) -> Progress {
        let mut total = Progress::default();
        for worker in &self.workers {
            let progress = *worker
                .progress
                .lock()
                .expect("no thread panics with the lock");
            total.open_count += progress.open_count;
            total.settled_count += progress.settled_count;
            total.established_count += progress.established_count;
            total.failed_count += progress.failed_count;
            total.moved_count += progress.moved_count;
            total.reply_count += progress.reply_count;
            total.byte_count += progress.byte_count;
        }
        total
    }

    /// Whether every initial connection has had its first reply or has failed, or else whether
    /// connections fail and none has succeeded.
    pub fn is_settled(&self) -> bool {
        let progress = self.get_progress();
        progress.settled_count == self.shared.options.connection_count as u64
            || (progress.failed_count > 0 && progress.established_count == 0)
    }

    /// Waits until every connection has had its first reply. It fails if one has failed, and the
    /// report of [`Generator::stop`] then has the reason.
    pub fn wait_until_connected(&self, timeout: Duration) -> Result<()> {
        let deadline = read_clock() + timeout;
        while !self.is_settled() && read_clock() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        let progress = self.get_progress();
        let connection_count = self.shared.options.connection_count as u64;
        ensure!(
            progress.failed_count == 0 && progress.settled_count == connection_count,
            "{} of {connection_count} connections to {} were established, and {} failed",
            progress.established_count,
            self.shared.options.server_address,
            progress.failed_count
        );
        Ok(())
    }

    /// A huge page fault can stall a thread's clients for 10 ms or more. Call it once they are
    /// connected, so that their existing state keeps its huge pages.
    pub(crate) fn prevent_huge_page_faults(&mut self) {
        if self.small_page_guard.is_none() {
            self.small_page_guard = SmallPageGuard::acquire();
        }
    }

    /// Starts the period whose messages count towards the stall.
    pub fn open_window(&mut self) {
        self.prevent_huge_page_faults();
        self.window_start = read_clock();
        self.broadcast_command(&Command::SetWindow(self.window_start, Instant::NEVER));
    }

    /// Ends that period. Messages that are still pending count.
    pub fn close_window(&self) {
        self.broadcast_command(&Command::SetWindow(self.window_start, read_clock()));
    }

    /// Sets that period ahead of time, by the wall clock.
    pub fn schedule_window(&self, start: SystemTime, duration: Duration) {
        let delay = start.duration_since(SystemTime::now()).unwrap_or_default();
        let start = read_clock() + delay;
        self.broadcast_command(&Command::SetWindow(start, start + duration));
    }

    /// Starts or ends total loss for the clients whose index is in `clients`, and returns when that has
    /// taken effect.
    pub fn set_blackhole(&self, clients: Range<usize>, is_blackhole: bool) {
        self.broadcast_command(&Command::Apply(clients, Action::SetBlackhole(is_blackhole)));
        let (sender, acknowledgments) = mpsc::channel();
        self.broadcast_command(&Command::Acknowledge(sender));
        acknowledgments.iter().for_each(drop);
    }

    /// Moves the clients whose index is in `clients` to another port.
    pub fn rebind(&self, clients: Range<usize>) {
        self.broadcast_command(&Command::Apply(clients, Action::Rebind));
    }

    /// Starts a key update on the clients whose index is in `clients`.
    pub fn update_keys(&self, clients: Range<usize>) {
        self.broadcast_command(&Command::Apply(clients, Action::UpdateKeys));
    }

    /// Closes those connections and opens new ones at once. Their schedules keep running, so the
    /// handshake counts as stall.
    pub fn reconnect(&self, clients: Range<usize>) {
        self.broadcast_command(&Command::Apply(clients, Action::Reconnect));
    }

    fn broadcast_command(&self, command: &Command) {
        for worker in &self.workers {
            // A thread that has failed reports its error in `stop`.
            worker.commands.send(command.clone()).ok();
            worker.waker.wake();
        }
    }

    /// Stops sending, waits until each connection has verified its last byte or has failed, and
    /// returns the results.
    pub fn stop(self) -> Result<Report> {
        self.stop_unless(|| false)
    }

    /// Like [`Generator::stop`], but once `must_abort` returns true, it closes the remaining
    /// connections at once. They count in [`Report::unfinished_count`].
    pub fn stop_unless(self, mut must_abort: impl FnMut() -> bool) -> Result<Report> {
        self.broadcast_command(&Command::Stop);
        let mut report = Report::default();
        let results = self.results.into_inner().expect("nothing locks the mutex");
        for _ in &self.workers {
            let result = loop {
                match results.recv_timeout(ABORT_POLL_INTERVAL) {
                    Ok(result) => break result,
                    Err(mpsc::RecvTimeoutError::Disconnected) => {
                        bail!("a generator thread panicked")
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => {
                        (self.shared.is_aborted).fetch_or(must_abort(), Ordering::Relaxed);
                    }
                }
            };
            report.merge(&result.context("a generator thread failed")?);
        }
        Ok(report)
    }
}
