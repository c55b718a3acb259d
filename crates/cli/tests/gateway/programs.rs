//! Unmodified programs behind the gateway, reached through the `forward` command.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Instant;

use quic_handoff_cluster::spawn_dependent_process;
use quic_handoff_config::NodeConfig;
use quic_handoff_gateway::ConnectorConfig;
use serde_json::Value;

use crate::support::{BINARY, GatewaySite};

const DRAIN_COUNT: usize = 10;

/// A child process, which is killed when it is dropped.
pub struct Program(Child);

impl Program {
    fn start(site: &GatewaySite, program: &str, arguments: &str) -> Self {
        let mut command = Command::new(program);
        command
            .args(arguments.split_whitespace())
            .current_dir(site.cluster.layout.files.directory());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(spawn_dependent_process(command).expect(program))
    }

    /// Starts `forward`, and returns its local address once it is connected.
    pub fn start_forwarder(site: &mut GatewaySite) -> (Self, SocketAddr) {
        let (address, server) = (site.ports.take_address(1), site.cluster.service_address());
        let arguments =
            format!("forward --listen {address} --server {server} --ca-certificate ca.pem");
        let mut program = Self::start(site, BINARY, &arguments);
        program.wait_for_error_line("forwarding");
        (program, address)
    }

    pub fn wait_for_error_line(&mut self, text: &str) {
        wait_for_line(self.0.stderr.as_mut().unwrap(), text);
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn wait_for_line(output: impl Read, text: &str) {
    let mut lines = BufReader::new(output).lines();
    assert!(
        lines.any(|line| line.unwrap().contains(text)),
        "the output has no {text:?}"
    );
}

#[test]
#[ignore = "needs redis-server"]
fn redis_counts_pipelined_commands_exactly_on_one_socket_across_ten_drains() {
    const PIPELINE_LENGTH: usize = 500;
    let mut site = GatewaySite::start();
    let arguments = format!("--bind 127.0.0.1 --port {}", site.backend_address.port());
    let mut redis = Program::start(&site, "redis-server", &arguments);
    wait_for_line(redis.0.stdout.as_mut().unwrap(), "Ready to accept");
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let mut socket = TcpStream::connect(address).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap())
        .lines()
        .map(Result::unwrap);

    let (stop, stop_signal) = mpsc::channel::<()>();
    let writer = std::thread::spawn(move || {
        let (pipeline, mut sent_count) = ("INCR counter\r\n".repeat(PIPELINE_LENGTH), 0);
        while stop_signal.try_recv() == Err(mpsc::TryRecvError::Empty) {
            socket.write_all(pipeline.as_bytes()).unwrap();
            sent_count += PIPELINE_LENGTH;
        }
        socket.write_all(b"INFO stats\r\nQUIT\r\n").unwrap();
        sent_count
    });
    let reader = std::thread::spawn(move || {
        let counts = replies.by_ref().take_while(|reply| reply.starts_with(':'));
        let reply_count = (1u64..)
            .zip(counts)
            .inspect(|(expected, reply)| assert_eq!(reply[1..].parse(), Ok(*expected)))
            .count();
        assert!(replies.any(|line| line == "total_connections_received:1"));
        reply_count
    });
    (0..DRAIN_COUNT).for_each(|_| site.move_connection());
    drop(stop);
    let (reply_count, sent_count) = (reader.join().unwrap(), writer.join().unwrap());
    println!("{reply_count} of {sent_count} INCR commands were counted");
    assert_eq!(reply_count, sent_count);
}

/// The largest `--window` that iperf3 accepts. Its server's default receive buffer overflows when the
/// datagrams of 170 ms arrive at once.
fn read_max_socket_buffer_size() -> u64 {
    let [receive_size, send_size] = ["rmem_max", "wmem_max"].map(|name| {
        let text = std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).unwrap();
        text.trim().parse::<u64>().unwrap()
    });
    receive_size.min(send_size).min(4 << 20)
}

#[test]
#[ignore = "needs iperf3, and ten drains within 20 s"]
fn iperf3_keeps_its_udp_socket_across_ten_drains() {
    const DURATION_SECONDS: u64 = 20;
    let mut site = GatewaySite::start();
    let arguments = format!(
        "--server --one-off --forceflush --bind 127.0.0.1 --port {}",
        site.backend_address.port()
    );
    let mut server = Program::start(&site, "iperf3", &arguments);
    wait_for_line(server.0.stdout.as_mut().unwrap(), "Server listening");
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let arguments = format!(
        "--client 127.0.0.1 --port {} --udp --bitrate 4M --length 500 --time {DURATION_SECONDS} --json --window {}",
        address.port(),
        read_max_socket_buffer_size()
    );
    let mut client = Program::start(&site, "iperf3", &arguments);
    let start = Instant::now();
    wait_for_line(server.0.stdout.as_mut().unwrap(), "connected to");
    (0..DRAIN_COUNT).for_each(|_| site.move_connection());
    assert!(start.elapsed().as_secs() < DURATION_SECONDS);

    // The server connects its UDP socket to the first sender, so it counts only that socket's datagrams.
    let report: Value = serde_json::from_reader(client.0.stdout.as_mut().unwrap()).unwrap();
    let (sent, received) = (&report["end"]["sum_sent"], &report["end"]["sum_received"]);
    println!("sent {sent}, received {received}");
    assert_eq!(received["lost_packets"], 0);
    // The server stops reading at the end of the test, while the last datagrams are in flight.
    assert!(received["bytes"].as_f64().unwrap() > 0.99 * sent["bytes"].as_f64().unwrap());
}

#[test]
#[ignore = "needs python3"]
fn demo_moves_every_player_of_the_python_game_server() {
    let output = Command::new(BINARY)
        .args(["demo", "--application", "gateway", "--json"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["moved"], 40);
}

#[test]
fn init_writes_valid_files_for_gateway_nodes_and_their_connector() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in [
        "init --dir site --site test --service-address 127.0.0.1:4433 --node 127.0.0.1:5000 \
         --application gateway --connector 127.0.0.1:7400 --backend 127.0.0.1:7000 --metrics-port 9100",
        "config check --config site/node-1/node.toml",
        "config check --config site/connector/connector.toml",
    ] {
        let output = Command::new(BINARY)
            .args(arguments.split_whitespace())
            .current_dir(&directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let site_directory = directory.path().join("site");
    let node = NodeConfig::load(&site_directory.join("node-1/node.toml")).unwrap();
    let connector =
        ConnectorConfig::load(&site_directory.join("connector/connector.toml")).unwrap();
    assert_eq!(usize::from(connector.workers), node.workers);
    assert_ne!(connector.metrics_address, node.metrics_address);
}
