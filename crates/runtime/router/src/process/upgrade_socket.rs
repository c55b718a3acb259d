//! The abstract Unix sockets through which an upgrade finds a router and asks it to leave.
//!
//! Any local user can bind any abstract name. So a router's name is its site address with a random
//! suffix, and a client reads the names from the kernel and checks each owner's user ID.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufReader, Read, Write};
use std::net::IpAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_config::{RouterConfig, RoutingKeyrings};
use quic_handoff_io::{is_supervised, read_program_id};
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use socket2::{Domain, SockAddr, Socket, Type};

use super::takeover::Lifecycle;

const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a client retries a socket whose queue of connections is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// How long a listener pauses after an error such as a lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The router that runs with a configuration file on this machine.
pub struct RunningRouter {
    /// Its process ID.
    pub pid: u32,
    /// Whether it runs the calling program, with the file as it is now.
    pub is_current: bool,
    pub(super) is_supervised: bool,
    metrics_address: Option<(IpAddr, u16)>,
    /// Whether it would refuse its keyring file as that is now.
    refuses_keyring: bool,
    stream: UnixStream,
}

impl RunningRouter {
    /// Fails if no router answers, or if it is another user's, whose port could not be shared.
    pub fn find(config: &RouterConfig) -> Result<Self> {
        Self::find_optional(config)?.with_context(|| {
            format!(
                "no router that can hand over runs at {}",
                config.site.address
            )
        })
    }

    /// Like [`find`](Self::find), but returns `None` if nothing listens for the site address.
    pub fn find_optional(config: &RouterConfig) -> Result<Option<Self>> {
        let names = list_names(&get_name_prefix(config))?;
        let mut other_user = None;
        for stream in connect_to_names(names) {
            let peer = socket_peercred(&stream)?;
            if peer.uid != geteuid() {
                other_user = Some(peer.uid);
                continue;
            }
            let pid = peer.pid.as_raw_pid() as u32;
            let router = Self::read_greeting(config, pid, stream);
            return router
                .map(Some)
                .context("the running router does not answer");
        }
        match other_user {
            Some(user) => {
                bail!("the router runs as user {user}, and only that user can replace it")
            }
            None => Ok(None),
        }
    }

    /// Fails if the router's keyring file lacks a key that it uses.
    pub fn check_keyring(&self) -> Result<()> {
        ensure!(
            !self.refuses_keyring,
            "the keyring lacks the key that the router uses; install the site's current keyring, or restart the router to replace all keys at once"
        );
        Ok(())
    }

    /// Whether the TCP listener with the address `listener` is the router's.
    pub(super) fn has_listener(&self, listener: std::net::SocketAddr) -> bool {
        self.metrics_address == Some((listener.ip(), listener.port()))
    }

    /// Asks the router to leave. Any byte does that.
    pub(super) fn request_exit(mut self) -> io::Result<()> {
        self.stream.write_all(&[1])
    }

    /// A greeting is the fingerprint, `is_supervised`, the metrics port, `refuses_keyring`, and the
    /// metrics IP address as text.
    fn read_greeting(config: &RouterConfig, pid: u32, stream: UnixStream) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        stream.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
        let (mut fingerprint, mut details) = ([0; 8], [0; 4]);
        // The greeting is one write, so the first read gets all of it.
        let mut reader = BufReader::new(&stream);
        reader.read_exact(&mut fingerprint)?;
        reader.read_exact(&mut details)?;
        let metrics_ip = String::from_utf8_lossy(reader.buffer()).parse().ok();
        Ok(Self {
            pid,
            is_current: fingerprint == compute_fingerprint(config),
            is_supervised: details[0] != 0,
            metrics_address: metrics_ip.zip(Some(u16::from_be_bytes([details[1], details[2]]))),
            refuses_keyring: details[3] != 0,
            stream,
        })
    }
}

/// The abstract names in this network namespace that start with `prefix`.
fn list_names(prefix: &str) -> Result<Vec<String>> {
    let table = std::fs::read("/proc/net/unix").context("cannot read /proc/net/unix")?;
    let mut names: Vec<_> = (String::from_utf8_lossy(&table).lines())
        .filter_map(|line| line.split_whitespace().nth(7)?.strip_prefix('@'))
        .filter(|name| name.starts_with(prefix))
        .map(str::to_owned)
        .collect();
    names.sort();
    names.dedup();
    Ok(names)
}

/// Yields a connection to each name that has a listener.
/// A listener that accepts nothing delays no other.
fn connect_to_names(names: Vec<String>) -> impl Iterator<Item = UnixStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    let mut names = std::collections::VecDeque::from(names);
    std::iter::from_fn(move || {
        loop {
            let name = names.pop_front()?;
            match connect_without_blocking(&name) {
                Ok(stream) => return Some(stream),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    if Instant::now() < deadline {
                        sleep(RETRY_INTERVAL);
                        names.push_back(name);
                    }
                }
                Err(_) => {}
            }
        }
    })
}

fn connect_without_blocking(name: &str) -> io::Result<UnixStream> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.connect(&SockAddr::unix(format!("\0{name}"))?)?;
    Ok(std::os::fd::OwnedFd::from(socket).into())
}

/// Answers [`RunningRouter::find`] until the process ends. A router works without it.
pub(super) fn start_listeners(config: &RouterConfig, lifecycle: &Arc<Lifecycle>) {
    let suffix = rand::random::<u64>();
    let metrics_port = config.metrics_address.map_or(0, |address| address.port());
    let details = [&[is_supervised().into()], &metrics_port.to_be_bytes()[..]].concat();
    let name = format!("{}{suffix:016x}", get_name_prefix(config));
    let config = config.clone();
    let metrics_ip = (config.metrics_address).map_or(String::new(), |it| it.ip().to_string());
    let create_greeting = move |lifecycle: &Lifecycle| {
        [
            &compute_fingerprint(&config)[..],
            &details,
            &[is_keyring_refused(lifecycle, &config.keyring).into()],
            metrics_ip.as_bytes(),
        ]
        .concat()
    };
    if let Err(error) = start_listener(&name, create_greeting, lifecycle.clone()) {
        tracing::warn!(%error, "this router cannot be upgraded in place");
    }
}

/// A client reads the file itself, and so reports any other error in it.
fn is_keyring_refused(lifecycle: &Lifecycle, path: &Path) -> bool {
    let shared = lifecycle.shared.get().and_then(|shared| shared.upgrade());
    (shared.zip(RoutingKeyrings::load(path).ok()))
        .and_then(|(shared, next)| shared.get_keyrings().check_replacement(&next, path).err())
        .inspect(|error| tracing::error!(%error, "refusing a reload or an upgrade"))
        .is_some()
}

fn start_listener(
    name: &str,
    create_greeting: impl Fn(&Lifecycle) -> Vec<u8> + Send + 'static,
    lifecycle: Arc<Lifecycle>,
) -> io::Result<()> {
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
    let serve_clients = move || {
        for stream in listener.incoming() {
            let Ok(stream) = stream else {
                sleep(ACCEPT_RETRY_DELAY);
                continue;
            };
            if let Ok(pid) = receive_request(stream, || create_greeting(&lifecycle)) {
                lifecycle.accept_successor(pid);
            }
        }
    };
    let builder = thread::Builder::new().name("takeover".into());
    builder.spawn(serve_clients).map(drop)
}

/// Returns the ID of the process that asks the router to leave.
fn receive_request(
    mut stream: UnixStream,
    create_greeting: impl FnOnce() -> Vec<u8>,
) -> io::Result<u32> {
    let peer = socket_peercred(&stream)?;
    if peer.uid != geteuid() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
    stream.write_all(&create_greeting())?;
    stream.read_exact(&mut [0])?;
    Ok(peer.pid.as_raw_pid() as u32)
}

fn get_name_prefix(config: &RouterConfig) -> String {
    format!("quic-handoff-router-{}/", config.site.address)
}

/// It is compared only between runs of one program, so the hash need not be stable.
fn compute_fingerprint(config: &RouterConfig) -> [u8; 8] {
    let description = (read_program_id(), format!("{config:?}"));
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(description)).to_be_bytes()
}
