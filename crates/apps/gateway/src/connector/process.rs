//! Starts and stops the threads of a connector.

use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};
use quic_handoff_config::Role;
use quic_handoff_io::{TcpServer, notify_supervisor, serve_monitoring};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use socket2::SockRef;

use super::control_socket::ControlSocket;
use super::descriptors::{DescriptorBudget, get_descriptor_limit};
use super::handover::Takeover;
use super::ports::PortQuarantine;
use super::revocations::Revocations;
use super::shared::{Monitor, Ports, Shared, WorkerPorts};
use super::stream_ports::StreamPorts;
use super::worker::{MAILBOX_TOKEN, Message, Worker};
use crate::ConnectorConfig;
use crate::link::{Epoll, Identity, Mailbox, MailboxSender};
use crate::protocol::ConnectorId;

/// The most handshakes that one worker's listener runs at once. Further connections are closed.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// The descriptor table is allocated for this many at the start, which takes 2 MiB.
const MAX_PREALLOCATED_DESCRIPTORS: u64 = 1 << 18;
/// The pause after an error such as a lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// How often a process that has taken over tries to start its servers.
const MAX_START_ATTEMPT_COUNT: u32 = 100;

/// Runs a connector until a new process has taken over, or until SIGTERM or SIGINT, which reset its
/// backend connections. SIGHUP has no effect, because the credentials are read again for each link.
pub fn run_connector(config: &ConnectorConfig) -> Result<()> {
    run_process(config, Start::Fresh)
}

/// Like [`run_connector`], but in place of the process that runs with `config` on this machine.
/// That one exits, and its backends and nodes keep their sockets. With `inherits_log`, this
/// process then writes to that one's standard error.
pub fn take_over_connector(config: &ConnectorConfig, inherits_log: bool) -> Result<()> {
    run_process(config, Start::Takeover { inherits_log })
}

enum Start {
    Fresh,
    Takeover { inherits_log: bool },
}

fn run_process(config: &ConnectorConfig, start: Start) -> Result<()> {
    // With a handler for SIGXFSZ, a write beyond the file size limit fails, and the process goes on.
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP, SIGXFSZ])?;
    quic_handoff_io::disable_core_dumps()?;
    // The first touch of a huge page would lengthen the freeze of a handover.
    quic_handoff_io::disable_transparent_huge_pages()?;
    let max_open_files = quic_handoff_io::raise_open_file_limit()?;
    let signals_handle = signals.handle();
    let connector = RunningConnector::launch(config, start, move || signals_handle.close())?;
    tracing::info!(address = %config.address, id = %connector.shared.id, workers = config.workers, max_open_files, "connector is serving");
    notify_supervisor("READY=1");
    signals
        .forever()
        .find(|signal| [SIGTERM, SIGINT].contains(signal));
    Ok(())
}

/// The threads of a connector. Dropping it stops them.
pub struct RunningConnector {
    shared: Arc<Shared>,
    servers: Vec<TcpServer>,
    control_socket: Option<ControlSocket>,
    handover_listener: Arc<UnixListener>,
    threads: Vec<JoinHandle<()>>,
}

/// A worker's thread before it serves. It ends when this is dropped.
struct StartingWorker {
    thread: JoinHandle<()>,
    /// Gets a message when the worker has the early sockets of a handover, and when it is ready.
    results: Receiver<Result<()>>,
    activation: Sender<()>,
}

impl RunningConnector {
    /// Checks the credentials, binds the ports and starts to serve.
    pub fn start(config: &ConnectorConfig) -> Result<Self> {
        Self::launch(config, Start::Fresh, || {})
    }

    /// Calls `on_handover` when a new process has taken over.
    fn launch(
        config: &ConnectorConfig,
        start: Start,
        on_handover: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self> {
        config.check_values()?;
        let identity = Identity::load(
            config.credentials.clone(),
            config.site.clone(),
            Role::Connector,
        )?;
        let handover_socket = format!("quic-handoff-connector-{:016x}", rand::random::<u64>());
        let handover_listener =
            UnixListener::bind_addr(&SocketAddr::from_abstract_name(&handover_socket)?)?;
        // Each growth of the table stops a process with several threads for milliseconds.
        let last_descriptor = get_descriptor_limit().min(MAX_PREALLOCATED_DESCRIPTORS) - 1;
        drop(rustix::io::fcntl_dupfd_cloexec(
            &handover_listener,
            last_descriptor as i32,
        ));

        let budget = Arc::new(DescriptorBudget::new(config.workers));
        budget.check_start()?;
        let is_takeover = matches!(start, Start::Takeover { .. });
        let bind_control_socket = |path| ControlSocket::bind(path, is_takeover);
        let control_socket =
            (config.control_socket.as_deref().map(bind_control_socket)).transpose()?;
        let (mut takeover, ports) = match start {
            Start::Takeover { inherits_log } => Takeover::request(config, inherits_log)
                .map(|(takeover, ports)| (Some(takeover), ports))?,
            Start::Fresh => (None, Ports::bind(config)?),
        };
        let mut channels = (takeover.iter_mut()).flat_map(|it| it.channels.drain(..));
        let quarantine = Arc::new(PortQuarantine::open(config, is_takeover));
        let backend_ranges = config.allowed_backends.iter().map(|it| it.get_ports());
        let stream_ports = Arc::new(StreamPorts::new(backend_ranges.collect()));
        let revocations = Arc::<Revocations>::default();
        let (mailboxes, workers): (Vec<_>, Vec<_>) = (ports.workers.iter())
            .map(|ports| {
                start_worker(
                    config,
                    ports,
                    budget.clone(),
                    quarantine.clone(),
                    stream_ports.clone(),
                    revocations.clone(),
                    channels.next(),
                )
            })
            .collect::<Result<_>>()?;
        drop(channels);
        let shared = Arc::new(Shared {
            config: config.clone(),
            identity,
            id: (takeover.as_ref()).map_or_else(|| ConnectorId(rand::random()), |it| it.id),
            ports,
            budget,
            revocations,
            workers: mailboxes,
            handover_socket,
            is_cordoned: takeover.as_ref().is_some_and(|it| it.is_cordoned).into(),
            has_ended: false.into(),
            failed_handover_count: 0.into(),
        });
        let threads = activate_workers(workers, takeover, &shared.budget)?;
        let mut connector = Self {
            shared,
            servers: Vec::new(),
            control_socket,
            handover_listener: Arc::new(handover_listener),
            threads,
        };
        let on_handover = Arc::new(on_handover);
        // Only this process has the sessions now, so it serves them even without its listeners. The
        // old one frees its threads as it exits.
        for attempt in 1.. {
            match connector.start_servers(on_handover.clone()) {
                Ok(()) => break,
                Err(error) if !is_takeover => return Err(error),
                Err(_) if attempt < MAX_START_ATTEMPT_COUNT => {
                    std::thread::sleep(ACCEPT_RETRY_DELAY)
                }
                Err(error) => {
                    let cause = format!("{error:#}");
                    tracing::error!(
                        cause,
                        "cannot serve the connector's ports; its sessions go on, but it needs a restart"
                    );
                    break;
                }
            }
        }
        Ok(connector)
    }

    /// Starts the servers that do not run yet.
    fn start_servers(&mut self, on_handover: Arc<impl Fn() + Send + Sync + 'static>) -> Result<()> {
        let worker_ports = &self.shared.ports.workers;
        for (index, ports) in worker_ports.iter().enumerate().skip(self.servers.len()) {
            let (shared, listener) = (self.shared.clone(), ports.listener.try_clone()?);
            let serve = move |socket, _: &_| shared.serve_connection(index, socket);
            (self.servers).push(TcpServer::serve(listener, MAX_HANDSHAKE_COUNT, serve)?);
        }
        if let Some(listener) = &self.shared.ports.metrics_listener
            && self.servers.len() == worker_ports.len()
        {
            let monitor = Monitor(self.shared.clone());
            (self.servers).push(serve_monitoring(listener.try_clone()?, monitor)?);
        }
        let (shared, listener) = (self.shared.clone(), self.handover_listener.clone());
        let serve_handovers = move || {
            while !*shared.lock_ending() {
                match listener.accept() {
                    Ok((control, _)) if shared.serve_handover(&control) => {
                        tracing::info!("a new process has taken over");
                        return on_handover();
                    }
                    Ok(_) => {}
                    Err(_) => std::thread::sleep(ACCEPT_RETRY_DELAY),
                }
            }
        };
        Builder::new()
            .name("handover".into())
            .spawn(serve_handovers)?;
        (self.control_socket.iter()).try_for_each(|socket| socket.serve(&self.shared))
    }
}

impl Drop for RunningConnector {
    fn drop(&mut self) {
        if std::mem::replace(&mut *self.shared.lock_ending(), true) {
            // Stopping a server shuts its listener down, which the new process shares.
            return std::mem::forget(std::mem::take(&mut self.servers));
        }
        self.servers.clear();
        let _ = SockRef::from(&*self.handover_listener).shutdown(Shutdown::Both);
        for (worker, thread) in self.shared.workers.iter().zip(self.threads.drain(..)) {
            worker.send(Message::Stop);
            // A thread that panicked has already printed why.
            let _ = thread.join();
        }
    }
}

/// Starts a thread that takes its state from `channel`, if there is one, and then waits.
/// The flag beside it tells whether copies of the buffers come first.
fn start_worker(
    config: &ConnectorConfig,
    ports: &WorkerPorts,
    budget: Arc<DescriptorBudget>,
    quarantine: Arc<PortQuarantine>,
    stream_ports: Arc<StreamPorts>,
    revocations: Arc<Revocations>,
    channel: Option<UnixStream>,
) -> Result<(MailboxSender<Message>, StartingWorker)> {
    let epoll = Epoll::new()?;
    let mailbox = Mailbox::new(&epoll, MAILBOX_TOKEN)?;
    let (sender, config, socket) = (
        mailbox.create_sender(),
        config.clone(),
        ports.socket.clone(),
    );
    let (result_sender, results) = crossbeam_channel::unbounded();
    let (activation, activated) = crossbeam_channel::bounded(1);
    let serve = move || {
        // A send fails only if the start has been given up, and then no activation follows.
        let report = |result| _ = result_sender.send(result);
        let create_worker = || {
            let mut worker = Worker::new(
                &config,
                epoll,
                mailbox,
                socket,
                budget,
                quarantine,
                stream_ports,
            )?;
            worker.revocations = revocations;
            if let Some(channel) = channel {
                let sockets = worker.receive_sockets(&channel)?;
                report(Ok(()));
                worker.receive_state(&channel, sockets)?;
            }
            report(Ok(()));
            Ok(worker)
        };
        match create_worker() {
            Ok(worker) if activated.recv().is_ok() => worker.run(),
            Ok(_) => {}
            Err(error) => report(Err(error)),
        }
    };
    let worker = StartingWorker {
        thread: Builder::new().name("connector".to_owned()).spawn(serve)?,
        results,
        activation,
    };
    Ok((sender, worker))
}

/// Lets the workers serve once all have their state, and this process has the token.
fn activate_workers(
    workers: Vec<StartingWorker>,
    takeover: Option<Takeover>,
    budget: &DescriptorBudget,
) -> Result<Vec<JoinHandle<()>>> {
    let wait_for_workers = || {
        (workers.iter())
            .try_for_each(|worker| worker.results.recv().context("a worker panicked")?)
    };
    if let Some(takeover) = &takeover {
        wait_for_workers()?;
        takeover.request_freeze()?;
    }
    let freeze_time = Instant::now();
    wait_for_workers()?;
    if let Some(takeover) = &takeover {
        budget.check_takeover()?;
        takeover.claim_token()?;
    }
    for worker in &workers {
        worker.activation.send(())?;
    }
    if let Some(takeover) = takeover {
        // The supervisor must know this process before the old one exits.
        notify_supervisor(&format!("MAINPID={}", std::process::id()));
        takeover.finish();
        tracing::info!(freeze_time = ?freeze_time.elapsed(), "took over the running connector");
    }
    Ok(workers.into_iter().map(|worker| worker.thread).collect())
}
