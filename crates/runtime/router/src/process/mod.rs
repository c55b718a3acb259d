//! The router process: a control thread, and worker threads that share the service addresses.

mod control;
mod fair_queue;
mod preflight;
mod reply_queue;
mod service_port;
mod shared;
mod takeover;
mod upgrade_socket;
mod worker;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, anyhow};
use quic_handoff_config::{ReplyMode, RouterConfig, RoutingKeyrings};
use quic_handoff_fast_path::{FastPath, FastPathOptions, Steering};
use quic_handoff_io::{
    Poller, SocketOptions, UdpSocket, Waker, disable_core_dumps, disable_transparent_huge_pages,
    start_monitoring_server,
};
use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::Random;

use control::ControlThread;
use shared::{Monitor, Shared};
use takeover::Lifecycle;
pub use takeover::take_over_router;
pub use upgrade_socket::RunningRouter;
use worker::WorkerThread;

/// Runs a router until SIGTERM or SIGINT, and then until no balancer uses it, or it fails with a
/// [`BalancerTimeoutError`](crate::BalancerTimeoutError). SIGHUP reloads the keyring.
pub fn run_router(config: &RouterConfig) -> anyhow::Result<()> {
    let lifecycle = Arc::new(Lifecycle {
        is_receiving: true.into(),
        is_stop_requested: takeover::register_stop_signals()?,
        ..Lifecycle::default()
    });
    upgrade_socket::start_listeners(config, &lifecycle);
    run_instance(config, lifecycle)
}

fn run_instance(config: &RouterConfig, lifecycle: Arc<Lifecycle>) -> anyhow::Result<()> {
    disable_core_dumps().context("cannot disable core dumps")?;
    quic_handoff_io::raise_open_file_limit()?;
    disable_transparent_huge_pages().context("cannot disable transparent huge pages")?;
    let keyrings = RoutingKeyrings::load(&config.keyring)?;
    let mut random: Random = rand::make_rng();
    let endpoint = Endpoint {
        site_address: config.site.reachable_address(),
        incarnation: Incarnation::generate(&mut random),
        worker_count: u8::try_from(config.workers)
            .with_context(|| format!("workers is {}, but the maximum is 255", config.workers))?,
    };
    // The site address is exclusive, so a second copy of this router fails before it can take a
    // share of the service port.
    let socket = UdpSocket::bind(config.site.address, &SocketOptions::default())?;
    let start_fast_path = || {
        let options = FastPathOptions {
            interface: config.fast_path.interface.as_deref(),
            site_ip: config.site.address.ip(),
            service_addresses: &config.service.addresses,
            steering: Steering::Router {
                is_direct: config.service.mode == ReplyMode::Direct,
            },
            worker_count: endpoint.worker_count,
            allows_xdp: true,
        };
        FastPath::start(&options, &keyrings.connection_ids)
    };
    let fast_path = config.fast_path.enabled.then(start_fast_path);
    let (fast_path, worker_paths) = fast_path.transpose()?.unzip();
    let mut worker_paths = worker_paths.into_iter().flatten();
    let poller = Poller::new()?;
    let shared = Arc::new(Shared::new(
        keyrings.clone(),
        config,
        fast_path,
        poller.waker(),
        lifecycle,
    )?);
    shared
        .lifecycle
        .shared
        .get_or_init(|| Arc::downgrade(&shared));
    let control = ControlThread::new(
        config,
        &keyrings,
        endpoint,
        (socket, poller),
        shared.clone(),
        &mut random,
    )?;
    let workers = (0..endpoint.worker_count)
        .map(|index| {
            let (id, path) = (
                (endpoint.incarnation, index),
                worker_paths.next().unwrap_or_default(),
            );
            WorkerThread::bind(config, &keyrings, id, path, shared.clone(), &mut random)
        })
        .collect::<Result<Vec<_>, _>>()?;
    let _monitoring_server = (config.metrics_address)
        .map(|address| start_monitoring_server(address, Monitor(shared.clone())))
        .transpose()?;
    let wakers: Vec<_> = workers.iter().map(WorkerThread::waker).collect();
    let threads = (workers.into_iter().enumerate())
        .map(|(index, worker)| {
            thread::Builder::new()
                .name(format!("router-{index}"))
                .spawn(move || worker.run())
        })
        .collect::<Result<Vec<_>, _>>()
        .context("cannot start a worker thread")?;
    tracing::info!(
        site_address = %endpoint.site_address,
        service_addresses = ?config.service.addresses,
        workers = config.workers,
        "router started"
    );

    let result = control.run(&wakers, || {
        threads.iter().any(thread::JoinHandle::is_finished)
    });
    shared.should_stop.store(true, Ordering::Relaxed);
    wakers.iter().for_each(Waker::wake);
    for (index, thread) in threads.into_iter().enumerate() {
        thread
            .join()
            .map_err(|_| anyhow!("router worker {index} panicked"))?
            .with_context(|| format!("router worker {index} failed"))?;
    }
    result
}
