//! Records a quinn client and server. The server counts as node 1 and, from `HANDOFF_US`, as
//! node 2, which is how a correct handoff looks from outside.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use aws_lc_rs::cipher::{AES_128, EncryptingKey, UnboundCipherKey};
use bytes::BytesMut;
use quic_handoff_checker::{Drain, Histories, Run};
use quic_handoff_history::{ApplicationRecord, ClientRecord, Direction, Outcome, WireRecord};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, ConnectionId, ConnectionIdGenerator, DatagramEvent,
    Dir, Endpoint, EndpointConfig, RandomConnectionIdGenerator, ServerConfig, StreamId,
};
use rustls::CipherSuite;
use rustls::pki_types::PrivateKeyDer;

pub const HANDOFF_US: u64 = 1_000_000;
pub const CLOSE_US: u64 = 3_000_000;
pub const CONNECTION_KEY: u64 = 0x07_0707_0707_0707;
const FIN_US: u64 = CLOSE_US - 100_000;
const STEP_US: u64 = 10_000;
const CONNECTION_ID_KEY: [u8; 16] = [9; 16];
const INITIAL_DESTINATION_ID: [u8; 8] = [3; 8];
const MESSAGE: &[u8] = b"one message on stream 0";

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub suite: CipherSuite,
    pub client_id_length: usize,
    pub sends_retry: bool,
    /// Whether the client ends its stream before it closes.
    pub sends_fin: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            suite: CipherSuite::TLS13_AES_128_GCM_SHA256,
            client_id_length: 8,
            sends_retry: false,
            sends_fin: false,
        }
    }
}

#[derive(Debug, Default)]
struct KeyLog(Mutex<String>);

impl rustls::KeyLog for KeyLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let (random, secret) = (hex::encode(client_random), hex::encode(secret));
        *self.0.lock().unwrap() += &format!("{label} {random} {secret}\n");
    }
}

struct QuicLbGenerator(u8);

impl ConnectionIdGenerator for QuicLbGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        self.0 += 1;
        let mut id = [7; 17];
        id[1..3].copy_from_slice(&1_u16.to_be_bytes());
        id[16] = self.0;
        let key = UnboundCipherKey::new(&AES_128, &CONNECTION_ID_KEY).unwrap();
        EncryptingKey::ecb(key)
            .unwrap()
            .encrypt(&mut id[1..])
            .unwrap();
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        17
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        Some(Duration::from_millis(900))
    }
}

struct Peer {
    endpoint: Endpoint,
    connection: Option<(ConnectionHandle, Connection)>,
    outbox: Vec<Vec<u8>>,
}

impl Peer {
    fn new(config: EndpointConfig, server_config: Option<ServerConfig>) -> Self {
        Self {
            endpoint: Endpoint::new(Arc::new(config), server_config.map(Arc::new), false, None),
            connection: None,
            outbox: Vec::new(),
        }
    }

    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &[u8], sends_retry: bool) {
        let (mut buffer, bytes) = (Vec::new(), BytesMut::from(datagram));
        match self
            .endpoint
            .handle(now, from, None, None, bytes, &mut buffer)
        {
            Some(DatagramEvent::NewConnection(incoming))
                if sends_retry && !incoming.remote_address_validated() =>
            {
                let _ = self.endpoint.retry(incoming, &mut buffer).unwrap();
                self.outbox.push(buffer);
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.connection = self.endpoint.accept(incoming, now, &mut buffer, None).ok();
            }
            Some(DatagramEvent::ConnectionEvent(_, event)) => {
                self.connection.as_mut().unwrap().1.handle_event(event);
            }
            Some(DatagramEvent::Response(_)) => self.outbox.push(buffer),
            None => {}
        }
    }

    fn take_output(&mut self, now: Instant) -> Vec<Vec<u8>> {
        if let Some((handle, connection)) = &mut self.connection {
            connection.handle_timeout(now);
            while let Some(event) = connection.poll_endpoint_events() {
                if let Some(event) = self.endpoint.handle_event(*handle, event) {
                    connection.handle_event(event);
                }
            }
            let mut buffer = Vec::new();
            while connection.poll_transmit(now, 1, &mut buffer).is_some() {
                self.outbox.push(std::mem::take(&mut buffer));
            }
        }
        std::mem::take(&mut self.outbox)
    }

    fn get_established(&mut self) -> Option<&mut Connection> {
        let (_, connection) = self.connection.as_mut()?;
        (!connection.is_handshaking() && !connection.is_closed()).then_some(connection)
    }
}

fn create_peers(options: Options, key_log: Arc<KeyLog>, now: Instant) -> [Peer; 2] {
    let certified = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let private_key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    (provider.cipher_suites).sort_by_key(|suite| suite.suite() != options.suite);
    let provider = Arc::new(provider);
    let server_tls = rustls::ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.der().clone()], private_key)
        .unwrap();
    let mut config = EndpointConfig::default();
    config.cid_generator(|| Box::new(QuicLbGenerator(0)));
    let server_tls = Arc::new(QuicServerConfig::try_from(server_tls).unwrap());
    let server = Peer::new(config, Some(ServerConfig::with_crypto(server_tls)));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    let mut client_tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    client_tls.key_log = key_log;
    let client_tls = Arc::new(QuicClientConfig::try_from(client_tls).unwrap());
    let mut client_config = ClientConfig::new(client_tls);
    client_config.initial_dst_cid_provider(Arc::new(|| ConnectionId::new(&INITIAL_DESTINATION_ID)));
    let mut config = EndpointConfig::default();
    config.cid_generator(move || {
        Box::new(RandomConnectionIdGenerator::new(options.client_id_length))
    });
    let mut client = Peer::new(config, None);
    let connection = (client.endpoint).connect(now, client_config, make_address(443), "localhost");
    client.connection = Some(connection.unwrap());
    [client, server]
}

fn make_address(port: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], port))
}

/// Records key updates from both sides, connection ID rotations, a change of the client's port, a
/// close, and the stateless reset that answers a late packet.
pub fn record_histories(options: Options) -> Histories<'static> {
    let (start, key_log) = (Instant::now(), Arc::new(KeyLog::default()));
    let [mut client, mut server] = create_peers(options, key_log.clone(), start);
    let mut histories = create_empty_histories();
    let stream = StreamId::new(quinn_proto::Side::Client, Dir::Bi, 0);
    let (mut request_count, mut offset) = (0, 0);
    let mut last_request = Vec::new();
    for time_us in (0..=CLOSE_US + 1_000_000).step_by(STEP_US as usize) {
        let now = start + Duration::from_micros(time_us);
        let server_id = if time_us < HANDOFF_US { 1 } else { 2 };
        let client_address = make_address(if time_us < 1_500_000 { 5000 } else { 5001 });
        if let Some(connection) = client.get_established() {
            match time_us {
                500_000 | 2_500_000 => connection.force_key_update(),
                CLOSE_US => connection.close(now, 0u32.into(), Default::default()),
                FIN_US if options.sends_fin => {
                    connection.send_stream(stream).finish().unwrap();
                    histories.clients.push(ClientRecord::Finished {
                        connection: 1,
                        stream: 0,
                    });
                }
                _ if time_us < CLOSE_US - 100_000 => {
                    if request_count == 0 {
                        connection.streams().open(Dir::Bi).unwrap();
                    }
                    connection.send_stream(stream).write(MESSAGE).unwrap();
                    request_count += 1;
                    record_request(&mut histories, time_us, server_id, request_count);
                }
                _ => {}
            }
        }
        let mut record_datagram = |direction, datagram: Vec<u8>| {
            histories.wire.push(WireRecord {
                time_us,
                server_id,
                direction,
                client_address,
                datagram: datagram.leak(),
            });
        };
        let mut datagrams = client.take_output(now);
        if time_us == CLOSE_US + 1_000_000 {
            datagrams.push(last_request.clone());
        }
        for datagram in datagrams {
            server.receive(now, client_address, &datagram, options.sends_retry);
            if time_us < CLOSE_US - 100_000 {
                last_request.clone_from(&datagram);
            }
            record_datagram(Direction::FromClient, datagram);
        }
        for datagram in server.take_output(now) {
            client.receive(now, make_address(443), &datagram, false);
            record_datagram(Direction::ToClient, datagram);
        }
        if let Some(connection) = server.get_established() {
            match time_us {
                100_000 => drop(connection.send_stream(stream).write(MESSAGE).unwrap()),
                1_200_000 => connection.force_key_update(),
                _ => {}
            }
            if let Ok(mut chunks) = connection.recv_stream(stream).read(true) {
                while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                    let data = &chunk.bytes;
                    let record =
                        ApplicationRecord::from_data(server_id, CONNECTION_KEY, 0, offset, data);
                    histories.applications.push(record);
                    offset += data.len() as u64;
                }
            }
        }
    }
    if options.sends_fin {
        histories.applications.push(ApplicationRecord::Finished {
            server_id: 2,
            connection_key: CONNECTION_KEY,
            stream: 0,
            offset,
        });
    }
    histories.clients.push(ClientRecord::Ended {
        connection: 1,
        time_us: CLOSE_US,
        outcome: Outcome::Completed,
        detail: "",
    });
    histories.key_log = key_log.0.lock().unwrap().clone().leak();
    histories
}

fn create_empty_histories() -> Histories<'static> {
    let opened = ClientRecord::Opened {
        connection: 1,
        time_us: 0,
        initial_destination_id: &INITIAL_DESTINATION_ID,
        is_impaired: false,
    };
    let drain = Drain {
        server_id: 1,
        start_us: HANDOFF_US - 200_000,
        end_us: HANDOFF_US + 200_000,
        is_safe_to_stop: true,
        ..Drain::default()
    };
    Histories {
        clients: vec![opened],
        run: Run {
            connection_id_key: CONNECTION_ID_KEY,
            drains: vec![drain],
            ..Run::default()
        },
        ..Histories::default()
    }
}

fn record_request(histories: &mut Histories, time_us: u64, server_id: u16, request_count: u64) {
    histories.clients.extend([
        ClientRecord::Sent {
            connection: 1,
            stream: 0,
            data: MESSAGE,
        },
        ClientRecord::Reply {
            connection: 1,
            time_us,
            delay_us: 1000,
            server_id: server_id.into(),
            request_count: Some(request_count),
        },
    ]);
}
