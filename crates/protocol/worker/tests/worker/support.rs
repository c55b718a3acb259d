//! A worker and its clients, joined without delay or loss. No socket is opened.

use std::cell::Cell;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::{Application, Connection, Descriptor, Event, RestoreError};
use quic_handoff_handoff::Step;
use quic_handoff_routing::{
    Channel, DEFAULT_SITE_MTU, IdConfig, IdFormat, IdKeyring, Incarnation, SiteKey, SiteKeyring,
};
use quic_handoff_transport::{Identity, ServerConfig, TlsSettings};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Random, ReplyMode, ServerId, WorkerId};
use quic_handoff_worker::{Output, Worker, WorkerConfig};
use quic_handoff_worker_messages::{ConnectionCommand, WorkerLimits};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle, DatagramEvent, Endpoint, TransportErrorCode,
};
use rand::SeedableRng;

const PROTOCOL: &[u8] = b"echo";
pub const STEP: Duration = Duration::from_millis(1);

/// The CPU time that the application spends on a datagram.
pub const DATAGRAM_COST: Duration = Duration::from_micros(100);

/// Echoes datagrams, and panics at the datagram `panic`.
pub struct Echo {
    datagram_count: Rc<Cell<usize>>,
    /// The value of `datagram_count` at the latest flush.
    flushed_count: Rc<Cell<usize>>,
    closes_on_activation: Rc<Cell<bool>>,
}

impl Application for Echo {
    type State = ();

    fn describe(&self) -> Descriptor {
        Descriptor::new("echo", PROTOCOL)
    }

    fn accept(&mut self, _: &mut dyn Connection) {}

    fn handle_event(&mut self, (): &mut (), connection: &mut dyn Connection, event: Event<'_>) {
        if let Event::Datagram(payload) = event {
            assert_ne!(payload, b"panic");
            connection.send_datagram(&[payload]).unwrap();
            self.datagram_count.update(|count| count + 1);
        }
    }

    fn flush(&mut self) {
        self.flushed_count.set(self.datagram_count.get());
    }

    fn activate(&mut self, (): &mut (), connection: &mut dyn Connection) {
        if self.closes_on_activation.get() {
            connection.close(1, "closes_on_activation is set");
        }
    }

    fn save(&self, (): &(), _: &mut Vec<u8>) {}

    fn restore(&self, _: u32, _: &[u8]) -> Result<(), RestoreError> {
        Ok(())
    }
}

pub struct Client {
    pub address: SocketAddr,
    pub endpoint: Endpoint,
    pub connection: quinn_proto::Connection,
    /// A client with a spoofed address gets no replies.
    pub is_spoofed: bool,
    /// Whether it ignores every reply but a Retry.
    answers_only_retry: bool,
    pub is_connected: bool,
    pub close_code: Option<TransportErrorCode>,
}

#[derive(Default)]
pub struct Network {
    pub now: Instant,
    pub replies: Vec<(SocketAddr, Vec<u8>)>,
    /// The source channel, the destination and the bytes of each datagram for another member.
    pub site_datagrams: Vec<(Channel, SocketAddr, Vec<u8>)>,
    /// How many datagrams the application has handled.
    datagram_count: Rc<Cell<usize>>,
    /// How many datagrams the application has flushed.
    pub flushed_count: Rc<Cell<usize>>,
    /// Each handoff step, with the value of `flushed_count` at that time.
    pub steps: Vec<(Step, usize)>,
    /// The value of `flushed_count` when the latest reply was queued.
    pub flushed_count_at_reply: usize,
}

impl Output for Network {
    fn read_clock(&mut self) -> Instant {
        self.now
    }

    fn read_meter_clock(&mut self) -> Instant {
        Instant::default() + DATAGRAM_COST * self.datagram_count.get() as u32
    }

    fn send_to_client(
        &mut self,
        _: ConnectionKey,
        destination: SocketAddr,
        _: Ecn,
        datagram: &[u8],
    ) {
        self.flushed_count_at_reply = self.flushed_count.get();
        self.replies.push((destination, datagram.to_vec()));
    }

    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        self.site_datagrams
            .push((channel, destination, datagram.to_vec()));
    }

    fn count_unsent_bytes(&mut self) -> usize {
        0
    }

    fn mark_output(&mut self) -> u64 {
        0
    }

    fn poll_output(&mut self, _: ConnectionKey, _: u64) -> bool {
        true
    }

    fn reach_step(&mut self, step: Step) {
        self.steps.push((step, self.flushed_count.get()));
    }
}

pub struct Fixture {
    pub worker: Worker<Echo>,
    pub network: Network,
    /// A client's port is its index.
    pub clients: Vec<Client>,
    /// The TLS settings of the next clients.
    pub client_tls: rustls::ClientConfig,
    /// The first datagram that any client sent, with its source.
    pub first_datagram: Option<(SocketAddr, Vec<u8>)>,
    pub client_now: std::time::Instant,
    /// Whether the application closes each connection that moves here.
    pub closes_on_activation: Rc<Cell<bool>>,
}

impl Fixture {
    pub fn new(edit_limits: impl FnOnce(&mut WorkerLimits)) -> Self {
        Self::with_server_id(1, edit_limits)
    }

    /// The worker's incarnation is `server_id` too.
    pub fn with_server_id(server_id: u16, edit_limits: impl FnOnce(&mut WorkerLimits)) -> Self {
        Self::with_seed(server_id, 1, edit_limits)
    }

    /// A peer takes the site datagrams of two workers with one `seed` for replays.
    pub fn with_seed(
        server_id: u16,
        seed: u64,
        edit_limits: impl FnOnce(&mut WorkerLimits),
    ) -> Self {
        Self::with_incarnation(server_id, Incarnation(server_id.into()), seed, edit_limits)
    }

    pub fn with_incarnation(
        server_id: u16,
        incarnation: Incarnation,
        seed: u64,
        edit_limits: impl FnOnce(&mut WorkerLimits),
    ) -> Self {
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certified.cert.der().clone()).unwrap();
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
        let builder = rustls::ClientConfig::builder_with_provider(provider.into());
        let mut client_tls = builder
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        client_tls.alpn_protocols = vec![PROTOCOL.to_vec()];

        let key = certified.signing_key.serialize_der().try_into().unwrap();
        let chain = vec![certified.cert.into()];
        let tls = TlsSettings {
            identities: vec![Identity { chain, key }],
            protocols: vec![PROTOCOL.to_vec()],
            client_authentication: None,
            preferred_cipher_suite: None,
        };
        let id_config = IdConfig::new(0, IdFormat::Encrypted, &[1; 16]).unwrap();
        let mut config = WorkerConfig {
            id: WorkerId {
                server_id: ServerId(server_id),
                index: 0,
            },
            incarnation,
            reply_mode: ReplyMode::Direct,
            site_mtu: DEFAULT_SITE_MTU,
            limits: WorkerLimits::default(),
            handoff: Default::default(),
            transport: ServerConfig::new(tls, &[[2; 32]]).unwrap(),
            id_keyring: Arc::new(IdKeyring::new(id_config, Vec::new()).unwrap()),
            site_keyring: Arc::new(
                SiteKeyring::new(SiteKey::new(0, &[3; 32]), Vec::new()).unwrap(),
            ),
        };
        edit_limits(&mut config.limits);
        let network = Network::default();
        let closes_on_activation = Rc::<Cell<bool>>::default();
        let mut worker = Worker::new(
            network.now,
            config,
            Echo {
                datagram_count: network.datagram_count.clone(),
                flushed_count: network.flushed_count.clone(),
                closes_on_activation: closes_on_activation.clone(),
            },
            Random::seed_from_u64(seed),
        );
        worker.handle_command(
            network.now,
            ConnectionCommand::SetAccepting {
                new_connections: true,
                handoffs: true,
            },
        );
        Self {
            worker,
            network,
            clients: Vec::new(),
            client_tls,
            first_datagram: None,
            client_now: std::time::Instant::now(),
            closes_on_activation,
        }
    }

    /// Starts `count` clients at once, runs their handshakes, and returns how many are connected.
    pub fn connect(&mut self, ip: &str, count: usize) -> usize {
        let first_index = self.clients.len();
        self.start_clients(ip.parse().unwrap(), count, false);
        self.clients[first_index..]
            .iter()
            .filter(|client| client.is_connected)
            .count()
    }

    /// Starts `count` handshakes that never complete.
    pub fn send_spoofed_initials(&mut self, ip: &str, count: usize) {
        self.start_clients(ip.parse().unwrap(), count, true);
    }

    /// Starts `count` handshakes that prove their address if asked, and never complete.
    pub fn start_unfinished_handshakes(&mut self, ip: &str, count: usize) {
        let first_index = self.clients.len();
        self.add_clients(ip.parse().unwrap(), count, false);
        (self.clients[first_index..].iter_mut()).for_each(|it| it.answers_only_retry = true);
        self.run_for(10 * STEP);
    }

    fn start_clients(&mut self, ip: IpAddr, count: usize, is_spoofed: bool) {
        self.add_clients(ip, count, is_spoofed);
        self.run_for(10 * STEP);
    }

    fn add_clients(&mut self, ip: IpAddr, count: usize, is_spoofed: bool) {
        for _ in 0..count {
            let address = SocketAddr::new(ip, self.clients.len() as u16);
            let tls = QuicClientConfig::try_from(self.client_tls.clone()).unwrap();
            let config = ClientConfig::new(Arc::new(tls));
            let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
            let (_, connection) = endpoint
                .connect(self.client_now, config, (ip, 443).into(), "localhost")
                .unwrap();
            self.clients.push(Client {
                address,
                endpoint,
                connection,
                is_spoofed,
                is_connected: false,
                close_code: None,
                answers_only_retry: false,
            });
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.run_step(STEP);
        }
    }

    /// Advances the clocks by `duration`, and then runs the clients and the worker once.
    pub fn run_step(&mut self, duration: Duration) {
        let network = &mut self.network;
        network.now += duration;
        self.client_now += duration;
        for Client {
            address,
            connection,
            endpoint,
            ..
        } in &mut self.clients
        {
            connection.handle_timeout(self.client_now);
            while let Some(event) = connection.poll_endpoint_events() {
                if let Some(event) = endpoint.handle_event(ConnectionHandle(0), event) {
                    connection.handle_event(event);
                }
            }
            let mut datagram = Vec::new();
            while connection
                .poll_transmit(self.client_now, 1, &mut datagram)
                .is_some()
            {
                self.first_datagram
                    .get_or_insert_with(|| (*address, datagram.clone()));
                self.worker.handle_service_datagram(
                    network.now,
                    *address,
                    Ecn::NotEct,
                    &mut datagram,
                    network,
                );
                datagram.clear();
            }
        }
        self.worker.poll(network.now, false, network);
        for (address, datagram) in network.replies.drain(..) {
            self.clients[usize::from(address.port())].receive(self.client_now, &datagram);
        }
    }
}

impl Client {
    fn receive(&mut self, now: std::time::Instant, datagram: &[u8]) {
        let server = self.connection.remote_address();
        let is_retry = datagram[0] & 0xb0 == 0xb0;
        if !self.is_spoofed
            && (is_retry || !self.answers_only_retry)
            && let Some(DatagramEvent::ConnectionEvent(_, event)) =
                self.endpoint
                    .handle(now, server, None, None, datagram.into(), &mut Vec::new())
        {
            self.connection.handle_event(event);
        }
        while let Some(event) = self.connection.poll() {
            match event {
                quinn_proto::Event::Connected => self.is_connected = true,
                quinn_proto::Event::ConnectionLost { reason } => {
                    self.is_connected = false;
                    if let ConnectionError::ConnectionClosed(close) = reason {
                        self.close_code = Some(close.error_code);
                    }
                }
                _ => {}
            }
        }
    }
}
