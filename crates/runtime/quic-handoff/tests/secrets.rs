//! A drained node's memory holds no key of the connections that it served.
//!
//! The nodes are child processes of this program, so that the clients' copies of the keys are in
//! another address space. Their allocator never reuses memory, which is the worst case of every
//! allocator: whatever is freed without being zeroized stays readable.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use quic_handoff::Node;
use quic_handoff::admin::{DrainOptions, DrainPhase, Request, Response};
use quic_handoff_cluster::{ClusterOptions, SiteLayout, spawn_dependent_process};
use quic_handoff_load::workload::{CipherSuite, Interval};
use quic_handoff_load::{Generator, GeneratorOptions, TlsOptions, Workload};
use quic_handoff_probe::Probe;
use rustix::process::DumpableBehavior;

const CONNECTION_COUNT: usize = 40;
/// The limit of every wait. It bounds a failing test, and asserts no speed.
const TIMEOUT: Duration = Duration::from_secs(60);
const CONFIG_VARIABLE: &str = "SECRETS_TEST_NODE_CONFIG";
/// More key updates than a connection of the test makes.
const GENERATION_COUNT: usize = 64;

const WORKLOAD: &str = r#"
[connection]
idle_timeout = "60s"
key_update_interval = "1s"

[[class]]
name = "echo"
echo = { rate_hz = 10, request_bytes = 40, response_bytes = 150 }
"#;

static IS_LEAKING: AtomicBool = AtomicBool::new(false);

struct LeakingAllocator;

// SAFETY: it passes on to `System`, or never frees. The default `realloc` copies and frees.
unsafe impl GlobalAlloc for LeakingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if !IS_LEAKING.load(Ordering::Relaxed) {
            // SAFETY: the caller's guarantees are the same.
            unsafe { System.dealloc(pointer, layout) }
        }
    }
}

#[global_allocator]
static ALLOCATOR: LeakingAllocator = LeakingAllocator;

/// The child's main function. It acknowledges each command of its standard input when it is done.
#[test]
#[ignore = "drained_node_holds_no_key_of_its_connections runs it as a child process"]
fn run_child_node() {
    let Some(config_path) = std::env::var_os(CONFIG_VARIABLE) else {
        return;
    };
    IS_LEAKING.store(true, Ordering::Relaxed);
    let node = Node::start(config_path.as_ref(), |_| Ok(Probe::default())).unwrap();
    // Without root, the parent can read only the memory of a dumpable process.
    rustix::process::set_dumpable_behavior(DumpableBehavior::Dumpable).unwrap();
    let get_status = || match node.handle().handle_request(Request::GetStatus) {
        Response::Status(status) => status,
        response => panic!("unexpected response {response:?}"),
    };
    for command in std::io::stdin().lines() {
        match command.unwrap().as_str() {
            "serve" => {
                node.handle().handle_request(Request::Undrain);
                wait_until(|| get_status().is_ready);
            }
            _ => wait_until(|| {
                let phase = get_status().drain.map(|drain| drain.phase);
                // A drain is refused until the peer's heartbeat has arrived.
                if matches!(phase, None | Some(DrainPhase::Refused)) {
                    (node.handle()).handle_request(Request::StartDrain(DrainOptions::default()));
                }
                phase == Some(DrainPhase::SafeToStop)
            }),
        }
        eprintln!("done");
    }
}

struct ChildNode(Child);

impl ChildNode {
    fn start(layout: &SiteLayout, index: usize) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["--ignored", "--exact", "--nocapture", "run_child_node"])
            .env(CONFIG_VARIABLE, layout.node_config_path(index))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        let mut node = Self(spawn_dependent_process(command).unwrap());
        node.run_command("serve");
        node
    }

    fn run_command(&mut self, command: &str) {
        writeln!(self.0.stdin.as_ref().unwrap(), "{command}").unwrap();
        let mut output = BufReader::new(self.0.stderr.as_mut().unwrap());
        let mut reply = String::new();
        output.read_line(&mut reply).unwrap();
        if reply != "done\n" {
            output.read_to_string(&mut reply).unwrap();
            panic!("command {command:?} failed: {reply}");
        }
    }

    /// Counts the occurrences of `keys` in all writable memory, stacks included, by label.
    fn count_keys(&self, keys: &HashMap<[u8; 16], String>) -> BTreeMap<String, usize> {
        let directory = format!("/proc/{}", self.0.id());
        let memory = std::fs::File::open(format!("{directory}/mem")).unwrap();
        let mappings = std::fs::read_to_string(format!("{directory}/maps")).unwrap();
        let mut is_key_prefix = vec![false; 1 << 24];
        let get_prefix = |bytes: &[u8]| {
            usize::from(bytes[0]) << 16 | usize::from(bytes[1]) << 8 | usize::from(bytes[2])
        };
        keys.keys()
            .for_each(|key| is_key_prefix[get_prefix(key)] = true);
        let mut counts = BTreeMap::new();
        for mapping in mappings.lines().filter(|line| line.contains(" rw-p ")) {
            let mut bounds =
                (mapping.split(['-', ' '])).map(|text| u64::from_str_radix(text, 16).unwrap());
            let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
            let mut bytes = vec![0; (end - start) as usize];
            // The mapping of a thread that has ended since the listing cannot be read.
            let _ = memory.read_exact_at(&mut bytes, start);
            for window in bytes.windows(16) {
                if is_key_prefix[get_prefix(window)]
                    && let Some(label) = keys.get(window)
                {
                    *counts.entry(label.clone()).or_default() += 1;
                }
            }
        }
        counts
    }
}

impl Drop for ChildNode {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// HKDF-Expand-Label with an empty context.
fn expand_label(secret: &[u8], label: &str, length: usize) -> Vec<u8> {
    let algorithm = match secret.len() {
        32 => hmac::HMAC_SHA256,
        _ => hmac::HMAC_SHA384,
    };
    let prefix = [0, length as u8, 6 + label.len() as u8];
    let info = [&prefix, &b"tls13 "[..], label.as_bytes(), &[0, 1]].concat();
    hmac::sign(&hmac::Key::new(algorithm, secret), &info).as_ref()[..length].to_vec()
}

#[derive(Debug, Default)]
struct KeyLog(Mutex<Vec<(String, Vec<u8>)>>);

impl rustls::KeyLog for KeyLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        self.0.lock().unwrap().push((label.into(), secret.into()));
    }
}

impl KeyLog {
    /// Each 16 bytes of the secrets, of their later generations, and of their packet and header
    /// protection keys.
    fn list_keys(&self) -> HashMap<[u8; 16], String> {
        let mut keys = HashMap::new();
        for (label, mut secret) in self.0.lock().unwrap().clone() {
            // A key update does not change the header protection key.
            for length in [16, 32] {
                let header_key = expand_label(&secret, "quic hp", length);
                let chunks = header_key.as_chunks().0.iter();
                keys.extend(chunks.map(|&key| (key, format!("{label} header key"))));
            }
            for _ in 0..GENERATION_COUNT {
                let [short, long] =
                    [16, 32].map(|length| expand_label(&secret, "quic key", length));
                for (bytes, kind) in [(&secret, "secret"), (&short, "key"), (&long, "key")] {
                    let (chunks, _) = bytes.as_chunks();
                    keys.extend(chunks.iter().map(|&key| (key, format!("{label} {kind}"))));
                }
                secret = expand_label(&secret, "quic ku", secret.len());
            }
        }
        keys
    }
}

#[test]
fn drained_node_holds_no_key_of_its_connections() {
    let directory = tempfile::tempdir().unwrap();
    let layout = SiteLayout::generate(&ClusterOptions::new("", directory.path(), 2)).unwrap();
    layout.write_configs().unwrap();
    let router_config = layout.routers[0].clone();
    std::thread::spawn(move || quic_handoff_router::run_router(&router_config).unwrap());
    let mut first = ChildNode::start(&layout, 0);
    let key_log = Arc::new(KeyLog::default());
    let tls = TlsOptions {
        ca_pem: std::fs::read(layout.files.public_ca_certificate()).unwrap(),
        server_name: "localhost".into(),
        key_log: Some(key_log.clone()),
    };
    let address = layout.nodes[0].service.addresses[0];
    let start_clients = |seed, cipher_suite, rtt_ms| {
        let mut workload = Workload::parse(WORKLOAD).unwrap();
        workload.connection.cipher_suite = cipher_suite;
        workload.classes[0].rtt_ms = Interval {
            min: rtt_ms,
            max: rtt_ms,
        };
        let options = GeneratorOptions::new(address, tls.clone(), workload, CONNECTION_COUNT);
        Generator::start(GeneratorOptions { seed, ..options }).unwrap()
    };
    let established = start_clients(1, CipherSuite::Aes128Gcm, 2);
    established.wait_until_connected(TIMEOUT).unwrap();
    let mut second = ChildNode::start(&layout, 1);
    std::thread::sleep(Duration::from_millis(1_500));
    // The drain finds these handshakes open, because of their round-trip time.
    let opening = start_clients(2, CipherSuite::ChaCha20Poly1305, 600);
    std::thread::sleep(Duration::from_millis(200));

    first.run_command("drain");
    opening.wait_until_connected(TIMEOUT).unwrap();
    let keys = key_log.list_keys();
    assert_eq!(first.count_keys(&keys), BTreeMap::new(), "handshakes");
    let owner_counts = second.count_keys(&keys);
    assert!(owner_counts["SERVER_TRAFFIC_SECRET_0 secret"] >= 2 * CONNECTION_COUNT);
    assert!(owner_counts["CLIENT_TRAFFIC_SECRET_0 header key"] >= 2 * CONNECTION_COUNT);

    first.run_command("serve");
    second.run_command("drain");
    assert_eq!(second.count_keys(&keys), BTreeMap::new(), "restores");
    for clients in [established, opening] {
        let report = clients.stop().unwrap();
        assert!(report.check_connections().is_ok(), "{report}");
    }
}
