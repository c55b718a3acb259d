//! A site of test nodes that hold one connection, and the certificates that they use.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quic_handoff_snapshot::{Application, FORMAT_VERSION, Snapshot};
use quic_handoff_transport::{
    Acceptance, Admission, BufferPool, CongestionController, Connection, ConnectionIdIssuer,
    Context, Event, Identity, Prepared, ServerConfig, TlsSettings, Transmit, accept_datagram,
};
use quic_handoff_types::{ConnectionId, ConnectionKey, Ecn, Instant, Random, ResetToken};
use rand::SeedableRng;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::standby::Standby;

pub const PROTOCOL: &[u8] = b"test/1";
pub const SERVER_NAME: &str = "localhost";
pub const SITE_KEY: [u8; 32] = [7; 32];
pub const ID_LENGTH: usize = 17;
pub const KEY: ConnectionKey = ConnectionKey::from_bits(0x01_0203_0405_0607);

pub static AUTHORITY: LazyLock<CertifiedIssuer<KeyPair>> = LazyLock::new(|| {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(
        parameters,
        KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap(),
    )
    .unwrap()
});

/// An identity from [`AUTHORITY`]. Ed25519 signatures have one length, so seeded runs replay.
pub fn create_identity(names: &[&str]) -> Identity {
    create_identity_for(&rcgen::PKCS_ED25519, names)
}

pub fn create_identity_for(
    algorithm: &'static rcgen::SignatureAlgorithm,
    names: &[&str],
) -> Identity {
    let key = KeyPair::generate_for(algorithm).unwrap();
    let names: Vec<_> = names.iter().map(ToString::to_string).collect();
    let certificate = CertificateParams::new(names)
        .unwrap()
        .signed_by(&key, &AUTHORITY)
        .unwrap();
    Identity {
        chain: vec![certificate.into()],
        key: PrivatePkcs8KeyDer::from(key).into(),
    }
}

pub fn create_tls_settings() -> TlsSettings {
    TlsSettings {
        identities: vec![create_identity(&[SERVER_NAME])],
        protocols: vec![PROTOCOL.to_vec()],
        client_authentication: None,
        preferred_cipher_suite: None,
    }
}

pub fn create_server_config() -> ServerConfig {
    ServerConfig::new(create_tls_settings(), &[SITE_KEY]).unwrap()
}

/// A TLS client that trusts [`AUTHORITY`].
pub fn create_client_tls(
    provider: CryptoProvider,
    identity: Option<Identity>,
) -> rustls::ClientConfig {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(AUTHORITY.der().clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots);
    let mut config = match identity {
        Some(Identity { chain, key }) => builder.with_client_auth_cert(chain, key).unwrap(),
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    config
}

pub fn create_default_client_tls() -> rustls::ClientConfig {
    create_client_tls(rustls::crypto::aws_lc_rs::default_provider(), None)
}

/// Issues IDs that hold the node's index and a serial number.
#[derive(Default)]
pub struct Issuer {
    pub node_index: u32,
    serial: u32,
}

/// The index of the node that issued `id`.
pub fn get_issuing_node(id: &[u8]) -> u32 {
    u32::from_be_bytes(id[1..5].try_into().unwrap())
}

pub fn derive_reset_token(id: &[u8]) -> ResetToken {
    std::array::from_fn(|index| !id[index])
}

impl ConnectionIdIssuer for Issuer {
    fn issue_id(&mut self, key: ConnectionKey) -> (ConnectionId, ResetToken) {
        self.serial += 1;
        let id = [
            &[0][..],
            &self.node_index.to_be_bytes(),
            &self.serial.to_be_bytes(),
            &key.to_bits().to_be_bytes(),
        ]
        .concat();
        (ConnectionId::new(&id).unwrap(), derive_reset_token(&id))
    }

    fn get_id_length(&self, _first_octet: u8) -> usize {
        ID_LENGTH
    }
}

/// What a worker lends to its connections.
pub struct Node {
    pub config: ServerConfig,
    pub issuer: Issuer,
    pub buffers: BufferPool,
    pub random: Random,
    /// The reading of this node's clock when the test began.
    clock_offset: Duration,
}

impl Node {
    pub fn new(config: ServerConfig, seed: u64) -> Self {
        Self {
            config,
            issuer: Issuer::default(),
            buffers: BufferPool::default(),
            random: Random::seed_from_u64(seed),
            clock_offset: Duration::from_secs(100),
        }
    }

    /// `elapsed` is the time since the test began.
    pub fn create_context(&mut self, elapsed: Duration) -> Context<'_> {
        Context {
            now: Instant::default() + self.clock_offset + elapsed,
            config: &self.config,
            random: &mut self.random,
            issuer: &mut self.issuer,
            buffers: &mut self.buffers,
        }
    }
}

/// The application: it is called for each event.
pub type EventHandler = Box<dyn FnMut(&mut Connection, &mut BufferPool, &Event)>;

/// The node that owns the connection at present.
pub struct Server {
    pub node: Node,
    pub admission: Admission,
    pub connection: Option<Box<Connection>>,
    pub handler: EventHandler,
    /// Every event so far.
    pub events: Vec<Event>,
    /// If it is present, every datagram passes its output gate.
    pub standby: Option<Standby>,
    responses: Vec<(Transmit, Vec<u8>)>,
}

impl Server {
    /// A server whose application echoes.
    pub fn new(config: ServerConfig, seed: u64) -> Self {
        Self {
            node: Node::new(config, seed),
            admission: Admission::Accept,
            connection: None,
            handler: Box::new(echo),
            events: Vec::new(),
            standby: None,
            responses: Vec::new(),
        }
    }

    pub fn connection(&mut self) -> &mut Connection {
        self.connection
            .as_mut()
            .expect("the server has a connection")
    }

    pub fn standby(&mut self) -> &mut Standby {
        self.standby.as_mut().expect("the server has a standby")
    }

    pub fn handle_datagram(
        &mut self,
        elapsed: Duration,
        source: SocketAddr,
        ecn: Ecn,
        datagram: &mut [u8],
    ) {
        self.handle_held_datagram(elapsed, source, ecn, Duration::ZERO, datagram);
    }

    /// Handles a datagram that has waited inside the site for `held_for`.
    pub fn handle_held_datagram(
        &mut self,
        elapsed: Duration,
        source: SocketAddr,
        ecn: Ecn,
        held_for: Duration,
        datagram: &mut [u8],
    ) {
        let context = &mut self.node.create_context(elapsed);
        if let Some(connection) = &mut self.connection {
            connection.handle_datagram(context, source, ecn, held_for, datagram);
            return;
        }
        let mut response = vec![0; 1200];
        match accept_datagram(
            context,
            KEY,
            self.admission,
            source,
            ecn,
            held_for,
            datagram,
            &mut response,
        ) {
            Acceptance::Connection(connection) => self.connection = Some(connection),
            Acceptance::Response(length) => {
                response.truncate(length);
                self.responses.push((
                    Transmit {
                        destination: source,
                        length,
                        ecn: Ecn::NotEct,
                        purpose: quic_handoff_types::Purpose::Close,
                    },
                    response,
                ));
            }
            Acceptance::Discard => {}
        }
    }

    /// Runs expired timers and the application, and returns the next datagram.
    pub fn poll_transmit(&mut self, elapsed: Duration) -> Option<(Transmit, Vec<u8>)> {
        while let Some(datagram) = self.write_datagram(elapsed) {
            match (&mut self.standby, &self.connection) {
                (Some(standby), Some(connection)) => standby.push_datagram(connection, datagram),
                _ => return Some(datagram),
            }
        }
        self.standby.as_mut()?.pop_released()
    }

    fn write_datagram(&mut self, elapsed: Duration) -> Option<(Transmit, Vec<u8>)> {
        let Some(connection) = &mut self.connection else {
            return self.responses.pop();
        };
        let context = &mut self.node.create_context(elapsed);
        if connection.next_timeout() <= context.now {
            connection.handle_timeout(context);
        }
        while let Some(event) = connection.poll_event() {
            (self.handler)(connection, context.buffers, &event);
            self.events.push(event);
        }
        let mut buffer = vec![0; 1500];
        let transmit = connection.poll_transmit(context, &mut buffer)?;
        buffer.truncate(transmit.length);
        Some((transmit, buffer))
    }

    /// The time from the start of the test at which a timer expires.
    pub fn next_timeout(&self) -> Option<Duration> {
        let deadline = self.connection.as_ref()?.next_timeout();
        (deadline != Instant::NEVER).then(|| deadline - Instant::default() - self.node.clock_offset)
    }

    /// Freezes the connection, and returns its encoded snapshot.
    pub fn freeze(&mut self, elapsed: Duration) -> Vec<u8> {
        let context = self.node.create_context(elapsed);
        let frozen = self
            .connection
            .take()
            .unwrap()
            .freeze(context.now)
            .ok()
            .expect("the connection can freeze");
        let snapshot = Snapshot {
            format_version: FORMAT_VERSION,
            transport: Some(frozen.encode()),
            application: Some(Application::default()),
            ..Snapshot::default()
        };
        frozen.release(context.buffers);
        snapshot.encode().to_vec()
    }

    /// Activates `snapshot` on the next node, whose clock has another origin.
    pub fn activate(&mut self, elapsed: Duration, snapshot: &[u8], frozen_for: Duration) {
        self.node.issuer.node_index += 1;
        self.node.clock_offset =
            Duration::from_secs(100 + u64::from(self.node.issuer.node_index) * 7919 % 5000);
        let context = &mut self.node.create_context(elapsed);
        let transport = Snapshot::decode(snapshot).unwrap().transport.unwrap();
        self.connection = Some(
            Prepared::restore(&transport, KEY, context)
                .unwrap()
                .activate(context, frozen_for),
        );
    }

    /// Moves the connection to the next node in no time.
    pub fn hand_off(&mut self, elapsed: Duration) {
        let snapshot = self.freeze(elapsed);
        self.activate(elapsed, &snapshot, Duration::ZERO);
    }

    /// Moves the connection to a node that has `controller`.
    pub fn switch_controller(&mut self, elapsed: Duration, controller: CongestionController) {
        self.node.config.recovery.congestion_controller = controller;
        self.hand_off(elapsed);
    }

    pub fn find_close_reason(&self) -> Option<&quic_handoff_transport::CloseReason> {
        self.events.iter().find_map(|event| match event {
            Event::Closed(reason) => Some(reason),
            _ => None,
        })
    }
}

/// Echoes datagrams and bidirectional streams, and discards unidirectional streams.
pub fn echo(connection: &mut Connection, buffers: &mut BufferPool, event: &Event) {
    use quic_handoff_transport::Incoming;

    match *event {
        Event::Readable(id) | Event::Writable(id) => loop {
            let bytes = match connection.peek(id) {
                Incoming::Data(bytes) => bytes.to_vec(),
                Incoming::Finished => return connection.finish(id),
                Incoming::Reset(error_code) => return connection.reset(id, error_code, buffers),
                Incoming::Pending | Incoming::Closed => return,
            };
            let length = connection.write(id, &bytes, buffers).unwrap_or(bytes.len());
            connection.consume(id, length, buffers);
            if length < bytes.len() {
                return;
            }
        },
        Event::DatagramReadable => {
            while let Some(datagram) = connection.peek_datagram().map(<[u8]>::to_vec) {
                connection.pop_datagram(buffers);
                // The client may send a datagram that is longer than it accepts.
                let _ = connection.send_datagram(&[&datagram], buffers);
            }
        }
        _ => {}
    }
}

/// The recovery section of `snapshot`, for tests that edit it before a restore.
pub fn get_recovery_mut(snapshot: &mut Snapshot) -> &mut quic_handoff_snapshot::Recovery {
    let transport = snapshot.transport.as_mut().unwrap();
    transport.recovery.as_mut().unwrap()
}
