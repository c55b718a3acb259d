//! Replaces a router's process in place (`journal/in-place-upgrade.md`).
//!
//! The new process runs an interim router on `site.upgrade_port`, which shares the service address
//! until the old process has left. It then starts the new router, and the interim one leaves too.
//! The old process is asked to leave only after every check that is possible while it runs.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use quic_handoff_config::RouterConfig;
use quic_handoff_io::{
    SocketOptions, UdpSocket, WatchedProcess, check_listener_address, is_supervised,
    notify_supervisor,
};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::preflight::run_preflight_checks;
use super::run_instance;
use super::shared::Shared;
use super::upgrade_socket::{RunningRouter, start_listeners};

const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time for which the old process may keep its ports before that is logged.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A supervisor can restart the router each time that it exits. The last such process stays.
const MAX_RESTART_COUNT: u32 = 3;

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
    /// Whether the process has had SIGTERM or SIGINT. Its routers share the flag.
    pub is_stop_requested: Arc<AtomicBool>,
    pub is_interim: bool,
    /// The router's state, once it has started.
    pub shared: OnceLock<Weak<Shared>>,
    /// The ID of the process that has asked it to leave, and that process if it can be watched.
    pub successor: Mutex<Option<(u32, Option<WatchedProcess>)>>,
}

impl Lifecycle {
    /// Makes the router leave for process `pid`.
    pub fn accept_successor(&self, pid: u32) {
        tracing::info!(pid, "another process takes over");
        let mut successor = self.lock_successor();
        *successor = Some((pid, WatchedProcess::open(pid).ok()));
        self.is_replaced.store(true, Ordering::Relaxed);
    }

    /// Makes the router stay if its successor has ended.
    pub fn check_successor(&self) {
        let mut successor = self.lock_successor();
        if let Some((pid, Some(process))) = &*successor
            && process.wait_for_exit(Duration::ZERO)
        {
            tracing::warn!(pid, "the new process has ended, so this one stays");
            *successor = None;
            self.is_replaced.store(false, Ordering::Relaxed);
        }
    }

    /// Names the successor, if there is one, to systemd as the main process.
    pub fn announce_successor(&self) {
        if let Some((pid, _)) = *self.lock_successor() {
            notify_supervisor(&format!("MAINPID={pid}"));
        }
    }

    fn lock_successor(&self) -> MutexGuard<'_, Option<(u32, Option<WatchedProcess>)>> {
        self.successor
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the flag for [`Lifecycle::is_stop_requested`]. Once that is set, SIGINT ends the process.
pub(super) fn register_stop_signals() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    signal_hook::flag::register_conditional_shutdown(SIGINT, 1, flag.clone())?;
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// Like [`run_router`](super::run_router), in place of the router that runs with the same site
/// address. If that fails, the old one keeps running.
pub fn take_over_router(config: &RouterConfig) -> Result<()> {
    let stop_flag = register_stop_signals()?;
    check_predecessor(config, RunningRouter::find(config)?)?;
    let interim_config = RouterConfig {
        site: (config.site.create_interim(config.workers)).map_err(|error| anyhow!(error))?,
        metrics_address: None,
        ..config.clone()
    };
    run_preflight_checks(config, &interim_config)?;
    let interim = Instance::start(interim_config, &stop_flag, true)?;
    let router = replace_predecessor(config, &interim);
    interim.stop()?;
    let Some(router) = router? else {
        return Ok(());
    };
    start_listeners(config, &router.lifecycle);
    tracing::info!("the takeover is complete");
    router.join()
}

/// Checks what the interim router does not show, because it has other ports.
fn check_predecessor(config: &RouterConfig, predecessor: RunningRouter) -> Result<()> {
    predecessor.check_keyring()?;
    ensure!(
        is_supervised() || !predecessor.is_supervised,
        "systemd runs the router, and would not know the new process; use `systemctl reload`"
    );
    if let Some(address) = config.metrics_address {
        check_listener_address(address, |listener| predecessor.has_listener(listener))?;
    }
    Ok(())
}

/// Asks each process with the router's site address to leave, until the new router has started.
/// Returns `None` if this process has been told to stop, and the old one has been asked to leave.
fn replace_predecessor(config: &RouterConfig, interim: &Instance) -> Result<Option<Instance>> {
    let stop_flag = &interim.lifecycle.is_stop_requested;
    let mut stopped_pids = Vec::new();
    let mut log_time = Instant::now() + EXIT_TIMEOUT;
    loop {
        if interim.thread.is_finished() || stop_flag.load(Ordering::Relaxed) {
            ensure!(
                !stopped_pids.is_empty() && stop_flag.load(Ordering::Relaxed),
                "the interim router has stopped"
            );
            return Ok(None);
        }
        match RunningRouter::find_optional(config) {
            Ok(Some(old)) if !stopped_pids.contains(&old.pid) => {
                ensure!(
                    stopped_pids.len() <= MAX_RESTART_COUNT as usize,
                    "a supervisor restarts the router whenever it exits"
                );
                let pid = old.pid;
                stopped_pids.extend(old.request_exit().ok().map(|()| pid));
            }
            Err(error) if stopped_pids.is_empty() && is_address_bound(config) => {
                return Err(error);
            }
            // The old router is leaving or has gone, which the next attempt to bind shows.
            _ => {}
        }
        match Instance::start(config.clone(), stop_flag, false) {
            Ok(router) => return Ok(Some(router)),
            Err(error) if Instant::now() >= log_time => {
                tracing::error!("the interim router stays for now: {error:#}");
                log_time += EXIT_TIMEOUT;
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL);
    }
}

fn is_address_bound(config: &RouterConfig) -> bool {
    UdpSocket::bind(config.site.address, &SocketOptions::default()).is_err()
}

/// A router on its own thread.
struct Instance {
    lifecycle: Arc<Lifecycle>,
    thread: JoinHandle<Result<()>>,
}

impl Instance {
    /// Returns once the router receives on the service address.
    fn start(config: RouterConfig, stop_flag: &Arc<AtomicBool>, is_interim: bool) -> Result<Self> {
        let lifecycle = Arc::new(Lifecycle {
            is_stop_requested: stop_flag.clone(),
            is_interim,
            ..Lifecycle::default()
        });
        let (address, thread_lifecycle) = (config.site.address, lifecycle.clone());
        let thread =
            thread::Builder::new().spawn(move || run_instance(&config, thread_lifecycle))?;
        let (instance, deadline) = (Self { lifecycle, thread }, Instant::now() + JOIN_TIMEOUT);
        while !instance.lifecycle.has_joined_ports.load(Ordering::Relaxed) {
            if instance.thread.is_finished() || Instant::now() >= deadline {
                instance.stop()?;
                return Err(anyhow!("no node has answered the router at {address}"));
            }
            sleep(POLL_INTERVAL);
        }
        Ok(instance)
    }

    /// Makes the router leave the service address and stop.
    fn stop(self) -> Result<()> {
        self.lifecycle.is_replaced.store(true, Ordering::Relaxed);
        self.join()
    }

    fn join(self) -> Result<()> {
        (self.thread.join()).map_err(|_| anyhow!("the router's control thread panicked"))?
    }
}
