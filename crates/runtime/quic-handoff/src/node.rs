//! Starts and stops a node's threads.

use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quic_handoff_admin::{DrainProgress, ProcessStatus, Request, Response};
use quic_handoff_application::{Application, WorkerContext};
use quic_handoff_config::NodeConfig;
use quic_handoff_controller::Controller;
use quic_handoff_io::{Poller, is_supervised, read_clock, start_monitoring_server};
use quic_handoff_membership::RegistryConfig;
use quic_handoff_routing::Incarnation;
use quic_handoff_types::Random;

use crate::control::{ControlThread, Event, Requester};
use crate::mailbox::create_mailbox;
use crate::settings::Settings;
use crate::shared::{Monitor, Shared};
use crate::state_files::StateFiles;
use crate::worker::WorkerThreads;
use crate::{ApplicationError, Error, admin_api, takeover};

/// A running node, for a program that handles signals itself or runs several nodes.
///
/// Dropping it stops the node at once, as [`NodeHandle::abort`] does.
pub struct Node {
    handle: NodeHandle,
    control_thread: Option<JoinHandle<Result<(), Error>>>,
}

/// Controls a [`Node`] from any thread.
#[derive(Clone)]
pub struct NodeHandle(Arc<Shared>);

/// Whether the node speaks for its process to systemd.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Supervision {
    Notify,
    None,
}

/// The node's part in an in-place upgrade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Ordinary,
    /// It holds the connections between the old node and the new one.
    Interim,
    /// It is the new node.
    Successor,
}

impl Node {
    /// Binds the sockets and starts the threads of the node that the file `config_path` describes.
    /// It calls `create_application` once on each worker thread. The node joins its site in the
    /// background: see [`NodeStatus::is_ready`](crate::admin::NodeStatus::is_ready).
    ///
    /// It disables core dumps for the whole process, which holds every connection's keys.
    pub fn start<A: Application>(
        config_path: &Path,
        create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError>
        + Send
        + Sync
        + 'static,
    ) -> Result<Self, Error> {
        Self::start_in_role(
            config_path,
            create_application,
            Supervision::None,
            Role::Ordinary,
        )
    }

    /// Like [`take_over_node`](crate::take_over_node), but returns the node once it has the connections.
    /// It calls `is_stop_requested` meanwhile, in place of handling signals.
    pub fn take_over<A: Application>(
        config_path: &Path,
        create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError>
        + Send
        + Sync
        + 'static,
        is_stop_requested: impl FnMut() -> bool,
    ) -> Result<Self, Error> {
        takeover::take_over(config_path, create_application, is_stop_requested)
    }

    /// A handle that can outlive the node.
    pub fn handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Blocks until the node has stopped and released its ports.
    pub fn wait(mut self) -> Result<(), Error> {
        self.join_control_thread()
    }

    pub(crate) fn start_in_role<A: Application>(
        config_path: &Path,
        create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError>
        + Send
        + Sync
        + 'static,
        supervision: Supervision,
        role: Role,
    ) -> Result<Self, Error> {
        quic_handoff_io::disable_core_dumps()?;
        quic_handoff_io::raise_open_file_limit()?;
        let file_config = NodeConfig::load(config_path)?;
        let mut config = file_config.clone();
        match role {
            Role::Ordinary => {}
            Role::Interim => config = takeover::create_interim_config(&config)?,
            Role::Successor => takeover::add_interim_seed(&mut config)?,
        }
        // The kernel would give it a share of the clients' packets before it can route them.
        let mut socket_config = config.clone();
        socket_config.service.nodes_receive &= role == Role::Ordinary;
        let poller = Poller::new()?;
        let (control, events) = create_mailbox(&poller);
        let (mut workers, (application, application_version, uses_groups)) =
            WorkerThreads::spawn(&socket_config, &control, create_application)?;
        let mut settings = Settings::load(file_config, &application)?;
        settings.config = config;
        let settings = Arc::new(settings);

        let mut random: Random = rand::make_rng();
        let incarnation = Incarnation::generate(&mut random);
        workers.configure(|index| settings.create_worker_config(index, incarnation));
        let mut controller_config = settings.create_controller_config(incarnation, &application)?;
        controller_config.capabilities.uses_groups = uses_groups;
        let mut controller = Controller::new(controller_config, read_clock(), &mut random);
        if uses_groups {
            controller.set_seed_aliases(settings.list_seed_aliases());
        }
        if settings.config.site.is_own_seed() {
            controller.set_is_seed();
        }
        // The successor of an upgrade takes over the files of the old node.
        let open_files = || {
            StateFiles::open(
                config_path,
                &settings.config,
                &mut controller,
                poller.waker(),
            )
        };
        let (state_files, storage) = (role != Role::Interim)
            .then(open_files)
            .transpose()?
            .unzip();
        controller.configure_registry(RegistryConfig {
            storage: storage.unwrap_or_default(),
            is_interim: role == Role::Interim,
            uses_groups,
            eviction: settings.get_eviction_config(),
        });
        let shared = Arc::new(Shared {
            config_path: std::path::absolute(config_path)?,
            application,
            application_version,
            hello: controller.create_hello(),
            is_interim: role == Role::Interim,
            process: Mutex::new(ProcessStatus {
                is_taking_over: role != Role::Ordinary,
                pid: std::process::id(),
                program_id: quic_handoff_io::read_program_id(),
                accepts_reservations: true,
                is_supervised: supervision == Supervision::Notify && is_supervised(),
                metrics_address: settings.config.metrics_address,
                xdp_interface: (settings.config.xdp.as_ref()).map(|it| it.interface.clone()),
                ..ProcessStatus::default()
            }),
            control,
            workers: workers.get_mailboxes(),
            fast_path: workers.fast_path.clone(),
            settings: Mutex::new(settings.clone()),
            removed_nodes: Mutex::default(),
            reload_lock: Mutex::default(),
            is_accepting: false.into(),
            oldest_sample_time: read_clock().as_micros().into(),
            failed_reload_count: 0.into(),
            has_application_panicked: false.into(),
            connection_panic_count: 0.into(),
        });

        let control_thread = ControlThread::new(
            shared.clone(),
            workers.node.clone(),
            controller,
            state_files,
            poller,
            events,
            supervision,
        )?;
        let listener = admin_api::start_listener(shared.clone())?;
        let monitoring_server = (settings.config.metrics_address)
            .map(|address| start_monitoring_server(address, Monitor(shared.clone())))
            .transpose()?;
        let control_thread = thread::Builder::new()
            .name("control".into())
            .spawn(move || {
                let _resources = (workers, listener, monitoring_server);
                control_thread.run()
            })?;
        Ok(Self {
            handle: NodeHandle(shared),
            control_thread: Some(control_thread),
        })
    }

    /// Makes a node of a takeover receive on the service address.
    pub(crate) fn start_receiving(&self) {
        self.handle.0.set_receiving(true);
    }

    pub(crate) fn leave_standby(&self) {
        self.handle.0.control.post(Event::LeaveStandby);
    }

    /// Sends a request of this process's takeover to the control thread. It has no timeout, which a
    /// pause of the process would make look like the node's end.
    pub(crate) fn send_takeover_request(&self, request: Request) -> Result<Response, String> {
        let create_event = |reply| Event::Request(request, Requester::Takeover, reply);
        let response = self.handle.0.control.call(Duration::MAX, create_event);
        takeover::expect_success(response.ok_or_else(|| Error::Stopped.to_string())?)
    }

    /// Whether the application has panicked outside any connection, as of the latest status.
    pub(crate) fn has_application_panicked(&self) -> bool {
        (self.handle.0.has_application_panicked).load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Requests a status from each worker, and waits for those for at most `timeout`.
    pub(crate) fn refresh_status(&self, timeout: Duration) {
        let create_event = |reply| Event::Request(Request::GetStatus, Requester::Takeover, reply);
        self.handle.0.control.call(timeout, create_event);
    }

    /// The connections that panics have closed, as of the latest status.
    pub(crate) fn count_connection_panics(&self) -> u64 {
        (self.handle.0.connection_panic_count).load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The connections that have arrived by handoff.
    pub(crate) fn count_arrivals(&self) -> u64 {
        match self.handle.handle_request(Request::GetIdRotation) {
            Response::IdRotation(status) => status.activated_connections,
            _ => 0,
        }
    }

    pub(crate) fn has_stopped(&self) -> bool {
        (self.control_thread.as_ref()).is_none_or(JoinHandle::is_finished)
    }

    /// The parameters are the fields of [`ProcessStatus`] with the prefix `takeover_`, and the
    /// predecessor's `has_had_peer`.
    pub(crate) fn finish_takeover(
        &self,
        drains: Vec<DrainProgress>,
        losses: Vec<String>,
        failure: Option<String>,
        has_had_peer: bool,
    ) {
        let mut process = self.handle.0.lock_process();
        process.has_had_peer = has_had_peer;
        (process.is_taking_over, process.takeover_drains) = (false, drains);
        (process.takeover_losses, process.takeover_failure) = (losses, failure);
    }

    fn join_control_thread(&mut self) -> Result<(), Error> {
        let thread = self.control_thread.take().ok_or(Error::Stopped)?;
        thread.join().unwrap_or(Err(Error::Panic("control")))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.abort();
        let _ = self.join_control_thread();
    }
}

impl NodeHandle {
    /// Answers a request of the admin API, without a network connection.
    pub fn handle_request(&self, request: Request) -> Response {
        admin_api::handle_request(&self.0, request, Weak::new())
    }

    /// Reads the configuration, certificates and keyrings again. On an error nothing changes.
    pub fn reload_config(&self) -> Result<(), Error> {
        self.0.create_span().in_scope(|| self.0.reload_config())
    }

    /// Drains the node and then stops it. Connections that no peer has taken within
    /// `drain.timeout` are closed.
    pub fn start_shutdown(&self) {
        self.0.control.post(Event::Shutdown);
    }

    /// Stops the node as a crash would. Its connections are lost.
    pub fn abort(&self) {
        self.0.control.post(Event::Abort);
    }
}
