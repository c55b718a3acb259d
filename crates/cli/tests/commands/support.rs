//! A site in a temporary directory, clients for it, and calls of the program.

use std::ffi::OsStr;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use quic_handoff_cluster::{
    Cluster, ClusterDescription, ClusterOptions, SiteLayout, spawn_dependent_process,
};
use quic_handoff_load::{Generator, GeneratorOptions, Report, TlsOptions, Workload};
use serde_json::Value;
use tempfile::TempDir;

/// The limit of every wait. It bounds a failing test, and asserts no speed.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Light traffic of every kind, whose connections never end by themselves.
const WORKLOAD: &str = r#"
[connection]
idle_timeout = "20s"
keep_alive_interval = "1s"

[[class]]
name = "player"
rtt_ms = [2, 20]
echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [150, 2500] }
ticks = { rate_hz = 5, bytes = 100 }
impairment = { loss_percent = 0.5 }
"#;

/// The program under test. A long run names a copy, which a rebuild does not replace.
pub fn get_binary() -> PathBuf {
    let binary = std::env::var_os("QUIC_HANDOFF_BINARY");
    binary
        .unwrap_or(env!("CARGO_BIN_EXE_quic-handoff").into())
        .into()
}

/// A running site. A failing test prints the end of every member's log.
pub struct TestSite {
    cluster: Cluster,
    directory: TempDir,
}

impl TestSite {
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, |_| {}, |_| {})
    }

    pub fn start_with(
        node_count: usize,
        edit_options: impl FnOnce(&mut ClusterOptions),
        edit_layout: impl FnOnce(&mut SiteLayout),
    ) -> Self {
        let mut site = Self::prepare_with(node_count, edit_options, edit_layout);
        site.start_members().unwrap();
        site.wait_until_serving().unwrap();
        site
    }

    /// Writes the files, and starts nothing.
    pub fn prepare_with(
        node_count: usize,
        edit_options: impl FnOnce(&mut ClusterOptions),
        edit_layout: impl FnOnce(&mut SiteLayout),
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(get_binary(), directory.path(), node_count);
        edit_options(&mut options);
        let mut layout = SiteLayout::generate(&options).unwrap();
        edit_layout(&mut layout);
        Self {
            cluster: Cluster::prepare(layout).unwrap(),
            directory,
        }
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Runs `quic-handoff WORDS --config FILE` with a node's file.
    pub fn run_on_node(&self, index: usize, words: &str) -> Outcome {
        run_with_config(words, self.nodes[index].config_path())
    }

    /// Runs `quic-handoff WORDS --config FILE` with the administrator's file.
    pub fn run_as_admin(&self, words: &str) -> Outcome {
        run_with_config(words, &self.layout.admin_config_path())
    }

    pub fn connect_clients(&self, connection_count: usize) -> Generator {
        connect_clients(create_client_options(&self.describe(), connection_count))
    }

    /// Connects clients while every node but one is cordoned.
    pub fn connect_clients_to_node(&self, index: usize, connection_count: usize) -> Generator {
        let other_indices = (0..self.nodes.len()).filter(|&other| other != index);
        other_indices
            .clone()
            .for_each(|other| drop(self.cordon(other).unwrap()));
        let clients = self.connect_clients(connection_count);
        other_indices.for_each(|other| drop(self.undrain(other).unwrap()));
        clients
    }

    pub fn count_connections(&self, index: usize) -> u64 {
        self.get_status(index).unwrap().connections
    }

    /// Runs a rollout whose command asks this process to restart the node, as it would ask a
    /// service manager. `precondition` is a shell command that must succeed first.
    pub fn run_rollout(&mut self, precondition: &str, options: &str) -> Outcome {
        let directory = self.directory().to_owned();
        let mut command = create_command(format!("rollout --json {options}").split_whitespace());
        command
            .current_dir(&directory)
            .args(["--config", "admin.toml", "--exec"]);
        command.arg(format!(
            "{precondition} && touch restart-$QUIC_HANDOFF_SERVER_ID"
        ));
        std::thread::scope(|scope| {
            let rollout = scope.spawn(|| run_to_completion(command));
            while !rollout.is_finished() {
                for (server_id, node) in (1..).zip(&mut self.nodes) {
                    if std::fs::remove_file(directory.join(format!("restart-{server_id}"))).is_ok()
                    {
                        node.restart().unwrap();
                    }
                }
                std::thread::sleep(Duration::from_millis(20));
            }
            rollout.join().unwrap()
        })
    }
}

impl Deref for TestSite {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TestSite {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for TestSite {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for member in self.iter_members().take(8) {
                eprintln!("--- {}\n{}", member.name(), member.read_log_tail());
            }
        }
    }
}

pub fn create_client_options(
    cluster: &ClusterDescription,
    connection_count: usize,
) -> GeneratorOptions {
    let tls = TlsOptions {
        ca_pem: std::fs::read(&cluster.ca_certificate).unwrap(),
        server_name: cluster.server_name.clone(),
        key_log: None,
    };
    let workload = Workload::parse(WORKLOAD).unwrap();
    // Generators with one seed would send the same Initial connection IDs.
    static NEXT_SEED: AtomicU64 = AtomicU64::new(1);
    GeneratorOptions {
        socket_count: 16,
        seed: NEXT_SEED.fetch_add(1, Ordering::Relaxed),
        ..GeneratorOptions::new(cluster.service_address, tls, workload, connection_count)
    }
}

/// Clients that send only datagrams and inject no loss, so each lost packet shows.
pub fn connect_voice_clients(mut options: GeneratorOptions) -> Generator {
    let workload =
        "[[class]]\nname = 'voice'\nrtt_ms = 2\ndatagrams = { rate_hz = 50, bytes = 100 }";
    options.workload = Workload::parse(workload).unwrap();
    // On the fast path, earlier datagrams can overtake the Finished, which takes the tunnel.
    options.waits_for_handshake_done = true;
    connect_clients(options)
}

pub fn connect_clients(options: GeneratorOptions) -> Generator {
    let clients = Generator::start(options).unwrap();
    if let Err(error) = clients.wait_until_connected(TIMEOUT) {
        panic!("{error:#}\n{}", clients.stop().unwrap());
    }
    clients
}

/// Makes every client verify its last byte, and asserts that none failed.
#[track_caller]
pub fn verify_clients(clients: Generator) -> Report {
    let report = clients.stop().unwrap();
    assert!(report.check_connections().is_ok(), "{report}");
    report
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Longer than the workload's round-trip time.
pub fn wait_until_packets_have_arrived() {
    std::thread::sleep(Duration::from_millis(200));
}

/// Returns the whole response to a GET request.
pub fn fetch_http(address: SocketAddr, path: &str) -> String {
    let mut connection = TcpStream::connect(address).unwrap();
    let request = format!("GET {path} HTTP/1.0\r\n\r\n");
    connection.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response
}

/// The result of one call of the program.
#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn expect_success(self) -> Self {
        assert_eq!(self.exit_code, Some(0), "{}{}", self.stdout, self.stderr);
        self
    }

    /// Asserts the exit code, and that standard error holds every fragment.
    #[track_caller]
    pub fn expect_failure(self, exit_code: i32, fragments: &[&str]) -> Self {
        assert_eq!(
            self.exit_code,
            Some(exit_code),
            "{}{}",
            self.stdout,
            self.stderr
        );
        for fragment in fragments {
            assert!(
                self.stderr.contains(fragment),
                "{fragment:?} is not in: {}",
                self.stderr
            );
        }
        self
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }
}

pub fn create_command(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(get_binary());
    command.args(arguments).stdin(Stdio::null());
    command
}

pub fn run_with_config(words: &str, config: &Path) -> Outcome {
    let mut command = create_command(words.split_whitespace());
    command.arg("--config").arg(config);
    run_to_completion(command)
}

pub fn run_in_directory(directory: &Path, words: &str) -> Outcome {
    let mut command = create_command(words.split_whitespace());
    command.current_dir(directory);
    run_to_completion(command)
}

pub fn run_to_completion(mut command: Command) -> Outcome {
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let output = spawn_dependent_process(command)
        .unwrap()
        .wait_with_output()
        .unwrap();
    Outcome {
        exit_code: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub fn has_logged(member: &quic_handoff_cluster::Member, text: &str) -> bool {
    (std::fs::read_to_string(member.log_path()).unwrap()).contains(text)
}
