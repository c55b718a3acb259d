//! A gateway site, and the sockets of its backend.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quic_handoff_cluster::{Cluster, ClusterOptions, PortRange, SERVER_NAME, SiteLayout};
use quic_handoff_config::{NodeConfig, save_config};
use quic_handoff_gateway::connector::{ConnectorRequest, ConnectorStatus, call_connector};
use quic_handoff_gateway::protocol::ErrorCode;
use quic_handoff_gateway::{AuthorizationSettings, ConnectorConfig, GatewaySettings};
use quic_handoff_gateway_tools::{
    DEFAULT_PROTOCOL, LocalConnector, create_client_endpoint, create_client_tls,
};
use quinn::{Connection, ConnectionError, ReadError, RecvStream, SendStream, VarInt};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinHandle;
use wtransport::error::ConnectingError;

pub type BrowserResult = Result<wtransport::Connection, ConnectingError>;

pub const BINARY: &str = env!("CARGO_BIN_EXE_quic-handoff");
/// The limit of every wait. It bounds a failing test, and asserts no speed.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test watches for something that must not happen.
pub const QUIET_TIME: Duration = Duration::from_millis(300);

/// Two nodes, a router and a connector with two workers. Node 1 starts cordoned.
pub struct GatewaySite {
    pub cluster: Cluster,
    pub connector: LocalConnector,
    pub backend_address: SocketAddr,
    /// The index of the node that has every connection.
    pub owner: usize,
    pub ports: PortRange,
    _directory: TempDir,
}

impl GatewaySite {
    pub fn start() -> Self {
        Self::start_with(|_, _| {})
    }

    /// The callback may select the site's one backend.
    pub fn start_with_authorization(authorization: &AuthorizationSettings) -> Self {
        Self::start_with(|_, settings| {
            let route = settings.route.take().unwrap();
            settings.connectors[0].allowed_backends = vec![route.backend.into()];
            settings.authorization = Some(authorization.clone());
            settings.allow_any_origin = true;
        })
    }

    /// `edit_settings` gets each node's index and settings.
    pub fn start_with(edit_settings: impl Fn(usize, &mut GatewaySettings)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut ports = PortRange::reserve(8).unwrap();
        let backend_address = ports.take_address(1);
        let mut layout =
            SiteLayout::generate(&ClusterOptions::new(BINARY, directory.path(), 2)).unwrap();
        let connector = LocalConnector::start(&mut layout, backend_address, 2).unwrap();
        for (index, node) in layout.nodes.iter_mut().enumerate() {
            let mut settings = connector.settings.clone();
            settings.resume_timeout = TIMEOUT;
            edit_settings(index, &mut settings);
            node.application = settings.to_application_config().unwrap();
        }
        let cluster = Cluster::launch(layout).unwrap();
        cluster.cordon(1).unwrap();
        let mut site = Self {
            cluster,
            connector,
            backend_address,
            owner: 0,
            ports,
            _directory: directory,
        };
        site.wait_for_connector();
        site
    }

    fn wait_for_connector(&mut self) {
        let (config, deadline) = (self.load_connector_config(), Instant::now() + TIMEOUT);
        while let Err(error) = call_connector(&config, ConnectorRequest::GetStatus) {
            self.connector.member.check_running().unwrap();
            assert!(Instant::now() < deadline, "{error}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    pub async fn start_backend(&self) -> Backend {
        Backend::bind(self.backend_address).await
    }

    pub async fn connect_client(&self) -> Connection {
        let server = self.cluster.service_address();
        let endpoint =
            create_client_endpoint(server, &self.cluster.ca_certificate(), DEFAULT_PROTOCOL)
                .unwrap();
        endpoint
            .connect(server, SERVER_NAME)
            .unwrap()
            .await
            .unwrap()
    }

    /// Sends the request at once, and returns the task that awaits its answer.
    pub fn start_browser(&self, path: &str, origin: &str) -> JoinHandle<BrowserResult> {
        let config = wtransport::ClientConfig::builder()
            .with_bind_address(([127, 0, 0, 1], 0).into())
            .with_custom_tls(create_client_tls(&self.cluster.ca_certificate(), "h3").unwrap())
            .keep_alive_interval(Some(Duration::from_secs(1)))
            .build();
        let url = format!("https://{}{path}", self.cluster.service_address());
        let options =
            wtransport::endpoint::ConnectOptions::builder(url).add_header("origin", origin);
        let endpoint = wtransport::Endpoint::client(config).unwrap();
        tokio::spawn(async move { wait_for(endpoint.connect(options)).await })
    }

    pub async fn connect_browser(&self, path: &str, origin: &str) -> wtransport::Connection {
        self.start_browser(path, origin).await.unwrap().unwrap()
    }

    pub fn move_connection(&mut self) {
        self.move_connections(1);
    }

    /// Drains the owner of the `count` connections, kills it, and starts it again.
    pub fn move_connections(&mut self, count: u64) {
        let target = 1 - self.owner;
        self.cluster.undrain(target).unwrap();
        assert_eq!(self.cluster.drain(self.owner).unwrap().moved, count);
        self.cluster.restart_node(self.owner).unwrap();
        self.owner = target;
    }

    /// Edits the gateway's settings in the file of each node.
    pub fn edit_node_files(&self, edit_settings: impl Fn(&mut GatewaySettings)) {
        for node in &self.cluster.nodes {
            let mut config = NodeConfig::load(node.config_path()).unwrap();
            let mut settings = GatewaySettings::from_node_config(&config).unwrap();
            edit_settings(&mut settings);
            config.application = settings.to_application_config().unwrap();
            save_config(&config, node.config_path()).unwrap();
        }
    }

    pub fn load_connector_config(&self) -> ConnectorConfig {
        ConnectorConfig::load(self.connector.member.config_path()).unwrap()
    }

    pub fn get_connector_status(&self) -> ConnectorStatus {
        call_connector(&self.load_connector_config(), ConnectorRequest::GetStatus).unwrap()
    }

    /// The node's connections that have a route, including closed ones with pending input.
    pub fn get_session_count(&self, index: usize) -> u64 {
        let metrics = self.cluster.get_status(index).unwrap().application_metrics;
        let is_session_count = |(name, _): &(String, u64)| name.starts_with("connector_sessions.");
        metrics
            .into_iter()
            .filter(is_session_count)
            .map(|(_, count)| count)
            .sum()
    }

    /// The node's value of a gateway metric, by its name in `status`.
    pub fn get_node_metric(&self, index: usize, name: &str) -> u64 {
        self.cluster.get_status(index).unwrap().application_metrics[name]
    }
}

impl Drop for GatewaySite {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for member in self.cluster.nodes.iter().chain([&self.connector.member]) {
                eprintln!("--- {}\n{}", member.name(), member.read_log_tail());
            }
        }
    }
}

pub struct Backend {
    pub listener: TcpListener,
    pub socket: UdpSocket,
}

impl Backend {
    pub async fn bind(address: SocketAddr) -> Self {
        let socket = UdpSocket::bind(address).await.unwrap();
        (socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)).unwrap();
        let listener = TcpListener::bind(address).await.unwrap();
        Self { listener, socket }
    }

    pub async fn accept_socket(&self) -> TcpStream {
        wait_for(self.listener.accept()).await.unwrap().0
    }

    /// Opens a stream of `connection`, and returns its halves and its socket at the backend.
    pub async fn open_stream(
        &self,
        connection: &Connection,
    ) -> (SendStream, RecvStream, TcpStream) {
        let (mut send, receive) = connection.open_bi().await.unwrap();
        send.write_all(b"open").await.unwrap();
        let mut socket = self.accept_socket().await;
        expect_bytes(&mut socket, b"open").await;
        (send, receive, socket)
    }

    pub async fn receive_datagram(&self) -> (Vec<u8>, SocketAddr) {
        let mut payload = Vec::with_capacity(2_000);
        let (_, sender) = wait_for(self.socket.recv_buf_from(&mut payload))
            .await
            .unwrap();
        (payload, sender)
    }

    pub async fn echo_datagrams(&self, count: usize) {
        for _ in 0..count {
            let (payload, sender) = self.receive_datagram().await;
            self.socket.send_to(&payload, sender).await.unwrap();
        }
    }

    pub async fn expect_no_connection(&self) {
        let accepted = tokio::time::timeout(QUIET_TIME, self.listener.accept()).await;
        assert!(accepted.is_err(), "the backend got {accepted:?}");
    }
}

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future)
        .await
        .expect("timed out")
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    wait_for(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// Runs the program with `--config config_path`, and returns its output or its error output.
pub fn run_command(arguments: &str, config_path: &Path) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).arg("--config");
    let output = command.arg(config_path).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

pub async fn expect_bytes(reader: &mut (impl AsyncRead + Unpin), expected: &[u8]) {
    let mut bytes = vec![0; expected.len()];
    wait_for(reader.read_exact(&mut bytes)).await.unwrap();
    assert!(bytes == expected, "got {:?}", &bytes[..bytes.len().min(50)]);
}

/// Reads `expected` and then a clean end.
pub async fn expect_end(reader: &mut (impl AsyncRead + Unpin), expected: &[u8]) {
    expect_bytes(reader, expected).await;
    assert_eq!(wait_for(reader.read(&mut [0])).await.unwrap(), 0);
}

pub async fn transfer_bytes(
    writer: &mut (impl AsyncWrite + Unpin),
    reader: &mut (impl AsyncRead + Unpin),
) {
    writer.write_all(b"bytes").await.unwrap();
    expect_bytes(reader, b"bytes").await;
}

pub async fn expect_socket_reset(socket: &mut TcpStream) {
    let result = wait_for(socket.read_to_end(&mut Vec::new())).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

pub async fn expect_stream_reset(stream: &mut RecvStream, code: VarInt) {
    assert_eq!(
        wait_for(stream.read(&mut [0])).await,
        Err(ReadError::Reset(code))
    );
}

/// Waits for a close with `code`, and returns its reason.
pub async fn expect_close(connection: &Connection, code: ErrorCode) -> String {
    match wait_for(connection.closed()).await {
        ConnectionError::ApplicationClosed(close) if close.error_code == encode_code(code) => {
            String::from_utf8(close.reason.into()).unwrap()
        }
        error => panic!("expected {code:?}, got {error:?}"),
    }
}

pub async fn expect_rejection(browser: JoinHandle<BrowserResult>) {
    let result = browser.await.unwrap();
    assert!(
        matches!(result, Err(ConnectingError::SessionRejected)),
        "{result:?}"
    );
}

pub fn encode_code(code: ErrorCode) -> VarInt {
    (code as u16).into()
}
