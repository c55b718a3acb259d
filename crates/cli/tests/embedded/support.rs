use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quic_handoff::admin::{DrainOptions, DrainProgress, NodeState, NodeStatus, Request, Response};
use quic_handoff::config::NodeConfig;
use quic_handoff::{
    Application, Connection, ConnectionKey, Delivery, Descriptor, Error, Event, MessageId, Node,
    Notice, Removal, RestoreError, ServerId, WorkerContext, take_over_node,
};
use quic_handoff_cluster::{Cluster, ClusterOptions, PortRange, SERVER_NAME, SiteLayout};
use quic_handoff_load::{Generator, GeneratorOptions, TlsOptions, Workload};
use quic_handoff_probe::{Probe, ProbeState};
use tempfile::TempDir;

use crate::messages::MessageLog;
use crate::unread_input::HeldInput;

/// The limit of every wait. It bounds a failing test, and asserts no speed.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// What the test tells one node's application, and learns from it.
#[derive(Default)]
pub struct Controls {
    /// The next call of this method panics.
    pub panicking_method: Mutex<Option<&'static str>>,
    /// Each call of `restore` makes this the `panicking_method`.
    pub panicking_method_after_restore: Option<&'static str>,
    /// The calls of `can_freeze`, `save` and `activate`.
    pub handoff_call_count: AtomicU64,
    pub closes_on_activation: AtomicBool,
    /// The calls of `activate` with these indices close their connections.
    pub closing_activations: std::ops::Range<u64>,
    /// The calls of `activate` with these indices panic.
    pub panicking_activations: std::ops::Range<u64>,
    pub activation_count: AtomicU64,
    /// With it, `restore` succeeds only this many more times.
    pub restore_budget: Option<AtomicU64>,
    pub delays_handoffs: bool,
    /// With it, connections hold their input until the test lets this node read it.
    pub held_input: Option<HeldInput>,
    /// The only ALPN protocol, in place of the probe's.
    pub protocol: Option<&'static [u8]>,
    /// What the application's connections depend on, and the only thing that it reaches.
    pub database: Option<&'static str>,
    /// With it, each event of a connection can send a message to another.
    pub messages: Option<Arc<Mutex<MessageLog>>>,
}

impl Controls {
    fn update_messages(&self, update: impl FnOnce(&mut MessageLog)) {
        if let Some(log) = &self.messages {
            update(&mut log.lock().unwrap());
        }
    }

    fn enter(&self, method: &str) {
        if ["can_freeze", "save", "activate"].contains(&method) {
            self.handoff_call_count.fetch_add(1, Ordering::Relaxed);
        }
        let armed = (self.panicking_method.lock().unwrap()).take_if(|armed| *armed == method);
        if armed.is_some() {
            // Unlike `panic!`, it skips the panic hook, whose backtrace can block the worker for seconds.
            std::panic::resume_unwind(Box::new(format!("the test asked for a panic in {method}")));
        }
    }
}

pub struct ControlledProbe(pub Probe, pub Arc<Controls>);

impl Application for ControlledProbe {
    type State = ProbeState;

    fn describe(&self) -> Descriptor {
        let mut descriptor = self.0.describe();
        if let Some(protocol) = self.1.protocol {
            descriptor.protocols = vec![protocol.into()];
        }
        descriptor
    }

    fn list_dependencies(&self) -> Vec<String> {
        self.1.enter("list_dependencies");
        Vec::from_iter(self.1.database.map(str::to_owned))
    }

    fn check_dependency(&mut self, dependency: &str) -> Result<(), String> {
        let is_reachable = self.1.database == Some(dependency);
        (is_reachable.then_some(())).ok_or(format!("no link to the database {dependency}"))
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> ProbeState {
        self.1.enter("accept");
        self.1
            .update_messages(|log| log.keys.push(connection.key()));
        if self.1.held_input.is_some() {
            HeldInput::hold_connection(connection);
        }
        self.0.accept(connection)
    }

    fn handle_event(
        &mut self,
        state: &mut ProbeState,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        self.1.enter("handle_event");
        self.1.update_messages(|log| log.send_number(connection));
        match &self.1.held_input {
            Some(input) => input.handle_event(connection, event),
            None => self.0.handle_event(state, connection, event),
        }
    }

    fn uses_groups(&self) -> bool {
        self.1.messages.is_some()
    }

    fn handle_notice(&mut self, _: &mut ProbeState, _: &mut dyn Connection, notice: Notice<'_>) {
        if let Notice::Message(bytes) = notice {
            let number = usize::from_be_bytes(bytes.try_into().unwrap());
            self.1.update_messages(|log| log.received.push(number));
        }
    }

    fn handle_delivery(&mut self, _: MessageId, delivery: Delivery) {
        self.1.update_messages(|log| log.deliveries.push(delivery));
    }

    fn can_freeze(&self, _: &ProbeState) -> bool {
        self.1.enter("can_freeze");
        !self.1.delays_handoffs
    }

    fn estimate_state_size(&self, _: &ProbeState) -> usize {
        self.1.enter("estimate_state_size");
        0
    }

    fn save(&self, state: &ProbeState, output: &mut Vec<u8>) {
        self.1.enter("save");
        self.0.save(state, output);
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<ProbeState, RestoreError> {
        self.1.enter("restore");
        if let Some(method) = self.1.panicking_method_after_restore {
            *self.1.panicking_method.lock().unwrap() = Some(method);
        }
        if let Some(budget) = &self.1.restore_budget {
            (budget.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1)))
                .map_err(|_| "restore_budget is 0")?;
        }
        self.0.restore(version, bytes)
    }

    fn activate(&mut self, _: &mut ProbeState, connection: &mut dyn Connection) {
        let activation_count = self.1.activation_count.fetch_add(1, Ordering::Relaxed);
        if self.1.panicking_activations.contains(&activation_count) {
            *self.1.panicking_method.lock().unwrap() = Some("activate");
        }
        self.1.enter("activate");
        if self.1.closes_on_activation.load(Ordering::Relaxed)
            || self.1.closing_activations.contains(&activation_count)
        {
            connection.close(1, "the test asked for this close");
        }
    }

    fn remove(&mut self, _: ConnectionKey, _: ProbeState, _: Removal) {
        self.1.enter("remove");
    }

    fn poll(&mut self, _: &mut dyn quic_handoff::Connections<ProbeState>) -> quic_handoff::Instant {
        self.1.enter("poll");
        quic_handoff::Instant::NEVER
    }

    fn flush(&mut self) {
        self.1.enter("flush");
    }

    fn report_metrics(&self, _: &mut quic_handoff::Metrics) {
        self.1.enter("report_metrics");
    }

    fn is_idle(&self) -> bool {
        self.1.enter("is_idle");
        true
    }

    fn wake_descriptor(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        self.1.enter("wake_descriptor");
        None
    }

    fn settings_reloader(&self) -> Option<quic_handoff::SettingsReloader> {
        self.1.enter("settings_reloader");
        let controls = self.1.clone();
        Some(Arc::new(move |_| {
            controls.enter("reload");
            Ok(())
        }))
    }

    fn next_batch_time(&self) -> quic_handoff::Instant {
        self.1.enter("next_batch_time");
        quic_handoff::Instant::default()
    }
}

/// Threads share their process's lock on its address space. While many sites start, that lock can
/// block a node for so long that the other members declare it unreachable.
static SITE_LOCK: Mutex<()> = Mutex::new(());

/// Nodes in this process, behind a router process. A start waits until the previous site is dropped.
pub struct Site {
    pub nodes: Vec<(Node, Arc<Controls>)>,
    pub cluster: Cluster,
    _directory: TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl Site {
    pub fn start(node_count: usize, workers: usize, edit_config: fn(&mut NodeConfig)) -> Self {
        Self::start_with_controls(node_count, workers, edit_config, |_| Controls::default())
    }

    /// `create_controls` gets each node's index.
    pub fn start_with_controls(
        node_count: usize,
        workers: usize,
        edit_config: fn(&mut NodeConfig),
        create_controls: impl Fn(usize) -> Controls,
    ) -> Self {
        let lock = SITE_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let directory = tempfile::tempdir().unwrap();
        let binary = env!("CARGO_BIN_EXE_quic-handoff");
        let mut layout = SiteLayout::generate(&ClusterOptions {
            workers,
            router_workers: 1,
            ..ClusterOptions::new(binary, directory.path(), node_count)
        })
        .unwrap();
        layout.nodes.iter_mut().for_each(edit_config);
        let mut cluster = Cluster::prepare(layout).unwrap();
        cluster.routers[0].start().unwrap();
        let start_node = |index| {
            let controls = Arc::new(create_controls(index));
            let shared = controls.clone();
            let create = move |_| Ok(ControlledProbe(Probe::default(), shared.clone()));
            let node = Node::start(&cluster.layout.node_config_path(index), create).unwrap();
            (node, controls)
        };
        let site = Self {
            nodes: (0..node_count).map(start_node).collect(),
            cluster,
            _directory: directory,
            _lock: lock,
        };
        wait_until(|| {
            let mut statuses = (0..node_count).map(|index| site.get_status(index));
            statuses.all(|status| status.is_ready && status.node_count == node_count)
        });
        site
    }

    pub fn send_request(&self, index: usize, request: Request) -> Response {
        self.nodes[index].0.handle().handle_request(request)
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        self.cluster.get_status(index).unwrap()
    }

    pub fn drain(&self, index: usize) -> DrainProgress {
        self.drain_with_options(index, &DrainOptions::default())
    }

    pub fn drain_with_options(&self, index: usize, options: &DrainOptions) -> DrainProgress {
        let mut admin = self.cluster.connect_admin(index).unwrap();
        admin.run_drain(options, |_| {}).unwrap()
    }

    /// Starts an upgrade in place of the first node. `get_controls` gets the server ID of each of its
    /// two nodes. The thread runs until the upgrade fails or the new node stops.
    pub fn start_upgrade(
        &mut self,
        get_controls: impl Fn(ServerId) -> Arc<Controls> + Send + Sync + 'static,
    ) -> JoinHandle<Result<(), Error>> {
        let mut ports = PortRange::reserve(16).unwrap();
        let layout = &mut self.cluster.layout;
        layout.nodes[0].site.upgrade_port = Some(ports.take_address(16).port());
        layout.write_configs().unwrap();
        let config_path = layout.node_config_path(0);
        let create = move |context: WorkerContext| {
            Ok(ControlledProbe(
                Probe::default(),
                get_controls(context.worker_id.server_id),
            ))
        };
        std::thread::spawn(move || {
            let _ports = ports;
            take_over_node(&config_path, create)
        })
    }

    /// Starts clients that each send 10 requests a second to node `index`, and waits until each has
    /// had a reply or has failed.
    pub fn connect_clients(&self, index: usize, count: usize) -> Generator {
        let others = || (0..self.nodes.len()).filter(|other| *other != index);
        others().for_each(|other| drop(self.cluster.cordon(other).unwrap()));
        let tls = TlsOptions {
            ca_pem: std::fs::read(self.cluster.ca_certificate()).unwrap(),
            server_name: SERVER_NAME.to_owned(),
            key_log: None,
        };
        let workload = "[[class]]\nname = 'player'\n\
            echo = { rate_hz = 10, request_bytes = 16, response_bytes = 16 }";
        let workload = Workload::parse(workload).unwrap();
        let options = GeneratorOptions::new(self.cluster.service_address(), tls, workload, count);
        let generator = Generator::start(options).unwrap();
        wait_until(|| generator.get_progress().settled_count == count as u64);
        others().for_each(|other| drop(self.cluster.undrain(other).unwrap()));
        // `undrain` waits only for the routers.
        wait_until(|| {
            matches!(self.send_request(index, Request::ListMembers), Response::Members(members)
                if members.iter().all(|member| member.state == NodeState::Serving))
        });
        generator
    }
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "the condition is still false after {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}
