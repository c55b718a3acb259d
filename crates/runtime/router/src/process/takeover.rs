//! Replaces a router's process in place (`journal/in-place-upgrade.md`).
//!
//! The new process runs an interim router on `site.upgrade_port`, which shares the service address
//! until the old process has left. It then starts the new router, and the interim one leaves too.
//! The old process is found through an abstract Unix socket that is named after its site address.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use quic_handoff_config::RouterConfig;
use quic_handoff_io::{notify_supervisor, read_program_id};
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;

use super::run_instance;

const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time for which the old process may keep its ports before that is logged.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A router's part in a takeover.
#[derive(Default)]
pub(super) struct Lifecycle {
    /// Whether it should get a share of the service address's packets. The control thread sets it once
    /// the nodes know the router.
    pub is_receiving: AtomicBool,
    /// Whether worker 0 has joined the sockets of every service address. Only then may the router that
    /// this one replaces leave them.
    pub has_joined_ports: AtomicBool,
    /// Whether another router of this machine has taken its place.
    pub is_replaced: AtomicBool,
}

/// The router that runs with a configuration file on this machine.
pub struct RunningRouter {
    /// Its process ID.
    pub pid: u32,
    /// Whether it runs the calling program, with the file as it is now.
    pub is_current: bool,
    stream: UnixStream,
}

impl RunningRouter {
    /// Fails if no router answers, or if it is another user's, whose port could not be shared.
    pub fn find(config: &RouterConfig) -> Result<Self> {
        let mut stream = UnixStream::connect_addr(&get_address(config)?).with_context(|| {
            format!(
                "no router that can hand over runs at {}",
                config.site.address
            )
        })?;
        let peer = socket_peercred(&stream)?;
        ensure!(
            peer.uid == geteuid(),
            "the router runs as user {}, and only that user can replace it",
            peer.uid
        );
        stream.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
        let mut fingerprint = [0; 8];
        (stream.read_exact(&mut fingerprint)).context("the running router does not answer")?;
        Ok(Self {
            pid: peer.pid.as_raw_pid() as u32,
            is_current: fingerprint == compute_fingerprint(config),
            stream,
        })
    }
}

/// Like [`run_router`](super::run_router), in place of the router that runs with the same site
/// address. If that fails, the old one keeps running.
pub fn take_over_router(config: &RouterConfig) -> Result<()> {
    RunningRouter::find(config)?;
    let interim = Instance::start(RouterConfig {
        site: (config.site.create_interim(config.workers)).map_err(|error| anyhow!(error))?,
        metrics_address: None,
        ..config.clone()
    })?;
    // Any byte asks the old router to leave.
    let request = RunningRouter::find(config).and_then(|mut old| Ok(old.stream.write_all(&[1])?));
    if let Err(error) = request {
        tracing::warn!(%error, "the old router has gone");
    }
    let mut log_time = Instant::now() + EXIT_TIMEOUT;
    let router = loop {
        match Instance::start(config.clone()) {
            Ok(router) => break router,
            Err(error) if interim.thread.is_finished() => return interim.join().and(Err(error)),
            Err(error) if Instant::now() >= log_time => {
                tracing::error!("the interim router stays for now: {error:#}");
                log_time += EXIT_TIMEOUT;
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL);
    };
    interim.lifecycle.is_replaced.store(true, Ordering::Relaxed);
    interim.join()?;
    start_listener(config, router.lifecycle.clone());
    tracing::info!("the takeover is complete");
    router.join()
}

/// A router on its own thread.
struct Instance {
    lifecycle: Arc<Lifecycle>,
    thread: JoinHandle<Result<()>>,
}

impl Instance {
    /// Returns once the router receives on the service address.
    fn start(config: RouterConfig) -> Result<Self> {
        let (address, lifecycle) = (config.site.address, Arc::<Lifecycle>::default());
        let thread_lifecycle = lifecycle.clone();
        let thread =
            thread::Builder::new().spawn(move || run_instance(&config, thread_lifecycle))?;
        let (instance, deadline) = (Self { lifecycle, thread }, Instant::now() + JOIN_TIMEOUT);
        while !instance.lifecycle.has_joined_ports.load(Ordering::Relaxed) {
            if instance.thread.is_finished() || Instant::now() >= deadline {
                instance
                    .lifecycle
                    .is_replaced
                    .store(true, Ordering::Relaxed);
                instance.join()?;
                return Err(anyhow!("no node has answered the router at {address}"));
            }
            sleep(POLL_INTERVAL);
        }
        Ok(instance)
    }

    fn join(self) -> Result<()> {
        (self.thread.join()).map_err(|_| anyhow!("the router's control thread panicked"))?
    }
}

/// Answers [`RunningRouter::find`] until the process ends. A router works without it.
pub(super) fn start_listener(config: &RouterConfig, lifecycle: Arc<Lifecycle>) {
    let fingerprint = compute_fingerprint(config);
    let listener = get_address(config).and_then(|address| UnixListener::bind_addr(&address));
    let result = listener.and_then(|listener| {
        thread::Builder::new()
            .name("takeover".into())
            .spawn(move || {
                for stream in listener.incoming() {
                    match stream.and_then(|stream| receive_request(stream, fingerprint)) {
                        Ok(pid) => {
                            tracing::info!(pid, "another process takes over");
                            notify_supervisor(&format!("MAINPID={pid}"));
                            return lifecycle.is_replaced.store(true, Ordering::Relaxed);
                        }
                        Err(_) => sleep(POLL_INTERVAL),
                    }
                }
            })
    });
    if let Err(error) = result {
        tracing::warn!(%error, "this router cannot be upgraded in place");
    }
}

/// Returns the ID of the process that asks the router to leave.
fn receive_request(mut stream: UnixStream, fingerprint: [u8; 8]) -> io::Result<i32> {
    let peer = socket_peercred(&stream)?;
    if peer.uid != geteuid() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
    stream.write_all(&fingerprint)?;
    stream.read_exact(&mut [0])?;
    Ok(peer.pid.as_raw_pid())
}

fn get_address(config: &RouterConfig) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("quic-handoff-router-{}", config.site.address))
}

/// It is compared only between runs of one program, so the hash need not be stable.
fn compute_fingerprint(config: &RouterConfig) -> [u8; 8] {
    let description = (read_program_id(), format!("{config:?}"));
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(description)).to_be_bytes()
}
