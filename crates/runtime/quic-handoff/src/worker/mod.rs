//! The threads that run connections.

mod event_loop;
mod generation_files;
mod input_delay;
mod local_tunnel;
mod machine;
mod port;
mod sockets;

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::task::Wake;
use std::thread::{self, JoinHandle};

use quic_handoff_admin::{ConnectionReport, ConnectionSearch, IdRotationStatus};
use quic_handoff_application::{Application, Descriptor, WorkerContext};
use quic_handoff_config::{NodeConfig, ReplyMode, RoutingKeyrings};
use quic_handoff_fast_path::{EgressDeadline, FastPath, FastPathOptions, Steering, WorkerPath};
use quic_handoff_io::{Poller, Waker};
use quic_handoff_snapshot::Snapshot;
use quic_handoff_types::{ConnectionKey, WorkerId};
use quic_handoff_worker::{NodeShared, Page, WorkerConfig};
use quic_handoff_worker_messages::Command;

use crate::control::Event;
use crate::mailbox::{Mailbox, create_mailbox};
use crate::{ApplicationError, Error};
use event_loop::EventLoop;
use generation_files::GenerationFiles;
use local_tunnel::LocalTunnel;
pub(crate) use sockets::SocketCounters;
use sockets::Sockets;

/// What other threads ask of a worker thread.
pub(crate) enum Message {
    Command(Command),
    /// Asks for an [`Event::Status`].
    ReportStatus,
    /// Asks for the page of a search that starts at this cursor.
    GetPage(usize, PageRequest),
    StartSearch(ConnectionSearch, Sender<()>),
    CloseConnection {
        key: ConnectionKey,
        reply: Sender<Option<ConnectionReport>>,
    },
    InspectConnection {
        key: ConnectionKey,
        reply: Sender<Option<Inspection>>,
    },
    CollectQlog {
        key: ConnectionKey,
        reply: Sender<Option<String>>,
    },
    CheckDependencies(Arc<[String]>, Sender<Vec<String>>),
    /// Sets whether the sockets on the service addresses receive.
    SetReceiving(bool),
    SetRemovedNodes(Arc<[quic_handoff_types::ServerId]>),
    GetIdRotation(Sender<IdRotationStatus>),
    GetSettingsReloader(Sender<std::thread::Result<Option<crate::SettingsReloader>>>),
    Stop,
}

pub(crate) enum PageRequest {
    Keys(Sender<Page<ConnectionKey>>),
    Reports(ConnectionSearch, Sender<Page<ConnectionReport>>),
}

/// One running connection.
pub(crate) struct Inspection {
    pub(crate) report: ConnectionReport,
    /// Its state, without the application's.
    pub(crate) snapshot: Option<Box<Snapshot>>,
}

/// The application's descriptor, its build version, and whether it uses groups.
type ApplicationInfo = (Descriptor, Option<String>, bool);

/// A node's worker threads. Dropping it stops them.
#[derive(Default)]
pub(crate) struct WorkerThreads {
    threads: Vec<(Mailbox<Message>, JoinHandle<()>)>,
    pub(crate) fast_path: Option<Arc<FastPath>>,
    /// Each thread waits for its configuration, which depends on what its application describes.
    config_senders: Vec<Sender<(WorkerConfig, NodeShared)>>,
    pub(crate) node: NodeShared,
    machine_monitor: Option<Sender<()>>,
}

impl WorkerThreads {
    /// Binds the workers' sockets, and creates an application on each thread. Returns its
    /// descriptor and its build version.
    pub(crate) fn spawn<A: Application>(
        config: &NodeConfig,
        control: &Mailbox<Event>,
        create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError>
        + Send
        + Sync
        + 'static,
    ) -> Result<(Self, ApplicationInfo), Error> {
        let create_application = Arc::new(create_application);
        let mut workers = Self::default();
        workers.node.balancing_mode = crate::settings::select_balancing_mode(config);
        let board = workers.node.load_board.clone();
        workers.machine_monitor = Some(machine::start_machine_monitor(config, board)?);
        let packing = machine::Packing::default();
        packing.start(config.workers)?;
        let mut descriptor = None;
        let deadlines = attach_egress_deadlines(config);
        let mut paths = (workers.start_fast_path(config, deadlines.is_empty())?).into_iter();
        let pollers = (0..config.workers).map(|_| Poller::new());
        let pollers = pollers.collect::<Result<Vec<_>, _>>()?;
        let local_tunnel = LocalTunnel::new(config.site.reachable_address(), &pollers);
        for (index, poller) in (0..=u8::MAX).zip(pollers) {
            let worker_id = WorkerId {
                server_id: config.server_id,
                index,
            };
            let path = paths.next().unwrap_or_default();
            let deadline = deadlines.get(usize::from(index)).cloned();
            let sockets = Sockets::bind(config, index, path, deadline, local_tunnel.clone())?;
            let (mailbox, messages) = create_mailbox(&poller);
            let (descriptor_sender, descriptor_receiver) = mpsc::channel();
            let (config_sender, config_receiver) = mpsc::channel();
            let (create_application, control) = (create_application.clone(), control.clone());
            let (packing, needs_replication) = (packing.clone(), config.replication.enabled);
            let thread = thread::Builder::new()
                .name(format!("worker-{index}"))
                .spawn(move || {
                    let _span = tracing::error_span!(
                        "node",
                        server_id = worker_id.server_id.0,
                        worker = index
                    )
                    .entered();
                    let waker = Arc::new(TaskWaker(poller.waker())).into();
                    let application = match create_application(WorkerContext { worker_id, waker }) {
                        Ok(application) => application,
                        Err(error) => return drop(descriptor_sender.send(Err(error))),
                    };
                    if needs_replication && !application.supports_replication() {
                        let error = "replication.enabled is true, but a standby could not continue its connections";
                        return drop(descriptor_sender.send(Err(error.into())));
                    }
                    warm_up_random_generator();
                    let _ = descriptor_sender.send(Ok((
                        application.describe(),
                        application.build_version(),
                        application.uses_groups(),
                    )));
                    let Ok(config) = config_receiver.recv() else {
                        return;
                    };
                    let mut exit_report = ExitReport {
                        control: control.clone(),
                        error: Some(Error::Panic("worker")),
                    };
                    let event_loop = EventLoop::new(
                        config,
                        application,
                        sockets,
                        poller,
                        messages,
                        control,
                        packing,
                    );
                    exit_report.error = event_loop.and_then(EventLoop::run).err().map(Error::Io);
                })?;
            workers.threads.push((mailbox, thread));
            workers.config_senders.push(config_sender);
            let result = descriptor_receiver
                .recv()
                .map_err(|_| Error::Panic("worker"))?;
            descriptor = Some(result.map_err(Error::Application)?);
        }
        workers.node.generation_store = GenerationFiles::open(config).map(|it| Arc::new(it) as _);
        Ok((
            workers,
            descriptor.expect("validation requires at least one worker"),
        ))
    }

    fn start_fast_path(
        &mut self,
        config: &NodeConfig,
        allows_xdp: bool,
    ) -> Result<Vec<WorkerPath>, Error> {
        if !config.fast_path.enabled {
            return Ok(Vec::new());
        }
        let options = FastPathOptions {
            interface: config.fast_path.interface.as_deref(),
            site_ip: config.site.address.ip(),
            service_addresses: &config.service.addresses,
            steering: Steering::Node(config.server_id),
            worker_count: config.workers as u8,
            allows_xdp,
        };
        let keyring = RoutingKeyrings::load(&config.keyring)?.connection_ids;
        let (fast_path, paths) = FastPath::start(&options, &keyring)?;
        self.fast_path = Some(Arc::new(fast_path));
        self.node.is_steered_by_id = true;
        Ok(paths)
    }

    /// Lets the threads start.
    pub(crate) fn configure(&mut self, create_config: impl Fn(u8) -> WorkerConfig) {
        for (index, sender) in (0..=u8::MAX).zip(self.config_senders.drain(..)) {
            let _ = sender.send((create_config(index), self.node.clone()));
        }
    }

    pub(crate) fn get_mailboxes(&self) -> Vec<Mailbox<Message>> {
        self.threads
            .iter()
            .map(|(mailbox, _)| mailbox.clone())
            .collect()
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        self.config_senders.clear();
        for (mailbox, _) in &self.threads {
            mailbox.post(Message::Stop);
        }
        for (_, thread) in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Each worker's deadline, if a takeover needs one and the kernel allows it.
fn attach_egress_deadlines(config: &NodeConfig) -> Vec<EgressDeadline> {
    if !config.replication.enabled || config.service.mode != ReplyMode::Direct {
        return Vec::new();
    }
    EgressDeadline::attach(config.workers as u8).unwrap_or_else(|error| {
        tracing::warn!(
            %error,
            "standbys take over from this node only on a proof of its death, because the egress deadline \
             needs Linux 6.6 and the capabilities CAP_BPF and CAP_NET_ADMIN"
        );
        Vec::new()
    })
}

/// The first use of the TLS library's generator in a process takes over 50 ms, and each thread has
/// its own state to set up. Both must end before the node joins, because it then gets packets.
fn warm_up_random_generator() {
    let _ = rustls::crypto::aws_lc_rs::default_provider()
        .secure_random
        .fill(&mut [0; 16]);
}

/// Stops the whole node if a worker fails or panics. A node that kept announcing a dead worker
/// would attract connections that nothing serves.
struct ExitReport {
    control: Mailbox<Event>,
    error: Option<Error>,
}

impl Drop for ExitReport {
    fn drop(&mut self) {
        if let Some(error) = self.error.take() {
            self.control.post(Event::WorkerFailed(error));
        }
    }
}

struct TaskWaker(Waker);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake();
    }
}
