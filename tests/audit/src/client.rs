//! Runs connections on quinn until a deadline, and replaces each one that ends.

use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{Connection, ConnectionError, Endpoint, TransportErrorCode};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::json;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::gateway;
use crate::record::{ConnectionRecord, KeyRecord, Outcome, RecordFile, read_clock_us};
use crate::workloads::{Workload, sleep_random_ms};

const MAX_CONNECTIONS_PER_MACHINE: u64 = 1_000_000;
const MEAN_ROOM_SIZE: usize = 6;
/// No node sends from this port.
const DISCARD_PORT: u16 = 9;
const MIN_RECORDED_LAG_US: u64 = 50_000;

#[derive(clap::Args)]
pub struct Options {
    /// The site's service address
    #[arg(long)]
    server: SocketAddr,
    #[arg(long)]
    ca_certificate: PathBuf,
    #[arg(long)]
    output_directory: PathBuf,
    /// The time after which connections finish their streams
    #[arg(long)]
    duration_s: u64,
    /// The further time that they may take to do so
    #[arg(long, default_value_t = 15)]
    grace_s: u64,
    /// The time over which the first handshakes are spread
    #[arg(long, default_value_t = 5)]
    ramp_s: u64,
    /// Threads for the connections that have their own sockets
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// A different number for each machine with clients
    #[arg(long, default_value_t = 0)]
    machine_index: u64,
    /// Also serve the gateway's TCP backend on this address
    #[arg(long)]
    backend: Option<SocketAddr>,
    /// Concurrent connections, as WORKLOAD=COUNT
    #[arg(required = true, value_parser = parse_group)]
    groups: Vec<(Workload, usize)>,
}

impl Options {
    fn count_connections(&self, workload: Workload) -> usize {
        let groups = self.groups.iter().filter(|group| group.0 == workload);
        groups.map(|group| group.1).sum()
    }
}

fn parse_group(text: &str) -> Result<(Workload, usize)> {
    let (name, count) = text.split_once('=').context("expected WORKLOAD=COUNT")?;
    let workload = Workload::from_str(name, false).map_err(|error| anyhow!(error))?;
    Ok((workload, count.parse()?))
}

struct Run {
    options: Options,
    deadline_us: u64,
    /// One for each preferred cipher suite.
    tls_configs: Vec<rustls::ClientConfig>,
    next_id: AtomicU64,
    connections: RecordFile,
    keys: RecordFile,
    /// The same secrets in the SSLKEYLOGFILE format, for tshark.
    key_log: Arc<RecordFile>,
    events: RecordFile,
}

/// One established connection, as a workload sees it.
#[derive(Clone)]
pub struct Session {
    pub connection: Connection,
    pub record: Rc<RefCell<ConnectionRecord>>,
    pub room_count: usize,
    endpoint: Endpoint,
    keys: Arc<KeyRecorder>,
    deadline_us: u64,
}

impl Session {
    pub fn get_remaining_time(&self) -> Duration {
        Duration::from_micros(self.deadline_us.saturating_sub(read_clock_us()))
    }

    pub fn is_running(&self) -> bool {
        !self.get_remaining_time().is_zero()
    }

    pub fn update_keys(&self) {
        self.keys.lock_record().forced_key_updates += 1;
        self.connection.force_key_update();
    }

    /// Moves to a new port, and returns a handle of the new socket.
    pub fn rebind_socket(&self) -> Result<UdpSocket> {
        let socket = bind_socket()?;
        let port = socket.local_addr()?.port();
        self.keys.lock_record().ports.push(port);
        self.endpoint.rebind(socket.try_clone()?)?;
        Ok(socket)
    }

    /// Gives the current `socket` a new port without telling quinn, as a NAT does.
    pub fn change_port(&self, socket: &UdpSocket) -> Result<()> {
        let storage = socket2::SockAddrStorage::zeroed();
        let length = storage.size_of();
        // SAFETY: zeroed storage is a valid address of the family `AF_UNSPEC`.
        let unspecified = unsafe { socket2::SockAddr::new(storage, length) };
        // That releases an ephemeral port, and the next `connect` binds another.
        socket2::SockRef::from(socket).connect(&unspecified)?;
        socket.connect(self.connection.remote_address())?;
        let port = socket.local_addr()?.port();
        self.keys.lock_record().ports.push(port);
        Ok(())
    }
}

#[derive(Debug)]
struct KeyRecorder {
    record: Mutex<KeyRecord>,
    key_log: Arc<RecordFile>,
}

impl KeyRecorder {
    fn lock_record(&self) -> MutexGuard<'_, KeyRecord> {
        self.record.lock().expect("no holder has panicked")
    }
}

impl rustls::KeyLog for KeyRecorder {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let fields = [label, &hex::encode(client_random), &hex::encode(secret)];
        self.key_log.append_line(fields.join(" "));
        match label {
            "SERVER_HANDSHAKE_TRAFFIC_SECRET" => {
                self.lock_record().server_handshake_secret = secret.to_vec()
            }
            "SERVER_TRAFFIC_SECRET_0" => self.lock_record().server_secret = secret.to_vec(),
            _ => self.lock_record().other_secrets.push(secret.to_vec()),
        }
    }
}

pub fn run_clients(options: Options) -> Result<()> {
    let directory = &options.output_directory;
    let start_backend =
        |address| gateway::start_backend(address, RecordFile::create(directory, "backend.jsonl")?);
    let backend = options.backend.map(start_backend).transpose()?;
    let run = Arc::new(Run {
        deadline_us: read_clock_us() + options.duration_s * 1_000_000,
        tls_configs: (0..3)
            .map(|suite_index| build_tls_config(&options, suite_index))
            .collect::<Result<_>>()?,
        next_id: AtomicU64::new(options.machine_index * MAX_CONNECTIONS_PER_MACHINE),
        connections: RecordFile::create(directory, "connections.jsonl")?,
        keys: RecordFile::create(directory, "keys.jsonl")?,
        key_log: RecordFile::create(directory, "tls-keys.log")?.into(),
        events: RecordFile::create(directory, "client-events.jsonl")?,
        options,
    });
    let threads: Vec<_> = assign_threads(&run.options)
        .into_iter()
        .enumerate()
        .map(|(thread_index, workloads)| {
            let run = run.clone();
            std::thread::spawn(move || {
                let mut builder = tokio::runtime::Builder::new_current_thread();
                let runtime = builder.enable_all().build()?;
                LocalSet::new().block_on(&runtime, run_thread(run, thread_index, workloads))
            })
        })
        .collect();
    (threads.into_iter()).try_for_each(|thread| thread.join().expect("no client thread panics"))?;
    // The connector resets the sockets of a crashed node 5.5 s later, when its clients may have ended.
    if let Some(backend) = backend {
        backend.wait_for_socket_ends(run.deadline_us + run.options.grace_s * 1_000_000);
    }
    Ok(())
}

/// Returns the workloads of each thread. Each shared socket has a thread of its own.
fn assign_threads(options: &Options) -> Vec<Vec<Workload>> {
    let (mut shared, mut separate) = (Vec::new(), Vec::new());
    for &(workload, count) in &options.groups {
        let workloads = vec![workload; count];
        match workload.get_socket_capacity() {
            Some(capacity) => shared.extend(workloads.chunks(capacity).map(Vec::from)),
            None => separate.extend(workloads),
        }
    }
    (0..options.threads)
        .map(|index| {
            separate
                .iter()
                .copied()
                .skip(index)
                .step_by(options.threads)
                .collect()
        })
        .chain(shared)
        .collect()
}

fn build_tls_config(options: &Options, suite_index: usize) -> Result<rustls::ClientConfig> {
    #[expect(
        deprecated,
        reason = "ring keeps this check independent of the aws-lc-rs in nodes"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.swap(0, suite_index);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&options.ca_certificate)?)?;
    let mut config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![match options.backend {
        Some(_) => b"gateway/1".to_vec(),
        None if options.count_connections(Workload::Rooms) > 0 => b"handoff-rooms/1".to_vec(),
        None => b"handoff-probe/1".to_vec(),
    }];
    Ok(config)
}

fn bind_socket() -> Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    Ok(socket)
}

/// Binds a socket that can send at once, but receives nothing for the first 200 to 900 ms.
fn bind_delayed_socket(server: SocketAddr) -> Result<UdpSocket> {
    let socket = bind_socket()?;
    socket.connect((server.ip(), DISCARD_PORT))?;
    let handle = socket.try_clone()?;
    tokio::task::spawn_local(async move {
        sleep_random_ms(200..900).await;
        handle.connect(server).expect("the server has a route");
    });
    Ok(socket)
}

fn create_endpoint(socket: UdpSocket) -> Result<Endpoint> {
    let runtime = Arc::new(quinn::TokioRuntime);
    Ok(Endpoint::new(Default::default(), None, socket, runtime)?)
}

async fn run_thread(run: Arc<Run>, thread_index: usize, workloads: Vec<Workload>) -> Result<()> {
    tokio::task::spawn_local(record_lag(run.clone(), thread_index));
    let shared_endpoint = create_endpoint(bind_socket()?)?;
    let mut tasks = JoinSet::new();
    for workload in workloads {
        let is_shared = workload.get_socket_capacity().is_some();
        let (run, endpoint) = (run.clone(), is_shared.then(|| shared_endpoint.clone()));
        tasks.spawn_local(async move {
            sleep_random_ms(0..run.options.ramp_s * 1000 + 1).await;
            while read_clock_us() < run.deadline_us {
                let endpoint = match (&endpoint, workload) {
                    (Some(shared), _) => shared.clone(),
                    (_, Workload::SlowHandshake) => {
                        create_endpoint(bind_delayed_socket(run.options.server)?)?
                    }
                    _ => create_endpoint(bind_socket()?)?,
                };
                record_connection(&run, thread_index, workload, endpoint).await?;
                sleep_random_ms(50..1000).await;
            }
            anyhow::Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect()
}

/// Records the periods in which this thread was late or never idle, which the checker does not time.
async fn record_lag(run: Arc<Run>, thread_index: usize) {
    let metrics = tokio::runtime::Handle::current().metrics();
    loop {
        let start_us = read_clock_us();
        let park_count = metrics.worker_park_count(0);
        while metrics.worker_park_count(0) == park_count {
            sleep(Duration::from_millis(5)).await;
        }
        let end_us = read_clock_us();
        if end_us > start_us + MIN_RECORDED_LAG_US {
            let event = json!({
                "kind": "overload", "start_us": start_us, "end_us": end_us,
                "machine_index": run.options.machine_index, "thread_index": thread_index,
            });
            run.events.append_record(&event);
        }
    }
}

async fn record_connection(
    run: &Run,
    thread_index: usize,
    workload: Workload,
    endpoint: Endpoint,
) -> Result<()> {
    let id = run.next_id.fetch_add(1, Ordering::Relaxed);
    let mut tls_config = run.tls_configs[id as usize % run.tls_configs.len()].clone();
    let initial_connection_id = quinn::ConnectionId::new(&rand::random::<[u8; 20]>());
    let keys = Arc::new(KeyRecorder {
        key_log: run.key_log.clone(),
        record: Mutex::new(KeyRecord {
            id,
            initial_connection_id: initial_connection_id.to_vec(),
            cipher_suite: tls_config.crypto_provider().cipher_suites[0].suite().into(),
            ports: vec![endpoint.local_addr()?.port()],
            ..KeyRecord::default()
        }),
    });
    tls_config.key_log = keys.clone();
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls_config)?));
    config.transport_config(workload.build_transport_config().into());
    config.initial_dst_cid_provider(Arc::new(move || initial_connection_id));
    let opened_us = read_clock_us();
    let record = Rc::new(RefCell::new(ConnectionRecord {
        id,
        machine_index: run.options.machine_index,
        thread_index,
        workload,
        opened_us,
        ..ConnectionRecord::default()
    }));

    let connecting = endpoint.connect_with(config, run.options.server, "localhost")?;
    let mut established = None;
    let work = async {
        let connection = established.insert(connecting.await?).clone();
        record.borrow_mut().connected_us = Some(read_clock_us());
        let session = Session {
            connection,
            record: record.clone(),
            room_count: run
                .options
                .count_connections(Workload::Rooms)
                .div_ceil(MEAN_ROOM_SIZE),
            endpoint,
            keys: keys.clone(),
            deadline_us: run.deadline_us,
        };
        workload.run_session(&session).await
    };
    let time_limit = Duration::from_micros(run.deadline_us.saturating_sub(opened_us))
        + Duration::from_secs(run.options.grace_s);
    let result = timeout(time_limit, work).await;

    let mut record = record.borrow_mut();
    record.ended_us = read_clock_us();
    record.outcome = match result {
        Ok(Ok(())) => Outcome::Completed,
        Ok(Err(error)) => {
            record.detail = format!("{error:#}");
            classify_error(&error)
        }
        Err(_) => Outcome::Unanswered,
    };
    if let Some(connection) = established {
        keys.lock_record().received_datagrams = connection.stats().udp_rx.datagrams;
        connection.close(0u32.into(), b"");
    }
    run.connections.append_record(&*record);
    run.keys.append_record(&*keys.lock_record());
    Ok(())
}

/// Any error but the loss of the connection is a wrong answer, such as an early FIN or a reset.
fn classify_error(error: &anyhow::Error) -> Outcome {
    match error.chain().find_map(|cause| cause.downcast_ref()) {
        None => Outcome::Corrupted,
        Some(ConnectionError::TimedOut) => Outcome::TimedOut,
        // The server's idle timeout.
        Some(ConnectionError::ConnectionClosed(close))
            if close.error_code == TransportErrorCode::NO_VIABLE_PATH =>
        {
            Outcome::TimedOut
        }
        Some(ConnectionError::Reset) => Outcome::StatelessReset,
        Some(ConnectionError::ConnectionClosed(close))
            if [
                TransportErrorCode::NO_ERROR,
                TransportErrorCode::CONNECTION_REFUSED,
            ]
            .contains(&close.error_code) =>
        {
            Outcome::Closed
        }
        Some(_) => Outcome::ProtocolViolation,
    }
}
