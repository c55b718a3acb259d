//! The drain scenario that `demo` and `bench` share.

use std::fmt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quic_handoff_admin::{DrainOptions, DrainProgress};
use quic_handoff_cluster::Cluster;
use quic_handoff_config::ReplyMode;
use quic_handoff_history::read_wall_clock;
use quic_handoff_load::{Generator, GeneratorOptions, Report, Workload, count_cores};
use serde::Serialize;

use crate::cores::pin_threads;
use crate::failover::{FailoverReport, crash_node};
use crate::fault::{Fault, Flood, TargetFault};
use crate::site::{SiteOptions, load_tls_options};
use crate::utilization::{Sampler, Utilization};

/// The connections on the source in the full-size benchmark.
pub const FULL_CONNECTION_COUNT: usize = 15_000;
/// Clients, router and nodes together keep about 75% of a core busy for this many connections.
const CONNECTIONS_PER_CORE: usize = 470;
pub(crate) const SOURCE: usize = 0;
/// Handshakes a second. They take about a seventh of a worker's time, which leaves enough for the
/// clients that have already connected.
const SOURCE_HANDSHAKES_PER_WORKER: u32 = 700;
/// A generator fails if none of its clients connects for this time.
const CONNECT_PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// Lets handshake traffic end before the window starts.
pub(crate) const WARM_UP_TIME: Duration = Duration::from_secs(2);
const STALL_PROMISE_MS: f64 = 300.0;
const SAFE_TO_STOP_PROMISE_MS: f64 = 10_000.0;

/// One run: load a site, drain the first node, kill it, and verify every byte.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The processes.
    pub site: SiteOptions,
    /// The nodes beside the source.
    pub peer_count: usize,
    /// The connections on the source.
    pub connection_count: usize,
    /// What those connections do.
    pub workload: Workload,
    /// The connections with the `lobby` or `chat-rooms` workload on each peer.
    pub background_count: usize,
    /// The connections with `workload` on each peer. If it is not empty, it replaces the `lobby`
    /// connections, and a drain that fails is a result.
    pub peer_connection_counts: Vec<usize>,
    /// The load generator's threads.
    pub generator_threads: usize,
    /// Its further threads if the peers have connections. Each thread runs clients of both kinds.
    pub background_threads: usize,
    /// Whether each thread gets its own core. No other load generator may run in the process.
    pub pins_threads: bool,
    /// Determines the traffic.
    pub seed: u64,
    /// Whether to drain. A run without a drain measures the noise.
    pub drains: bool,
    /// The index of a node that gets SIGKILL, in place of a drain. It needs a site with replication.
    pub crashed_node: Option<usize>,
    /// Handshakes a second of further clients, with the `handshakes` workload, on any node.
    pub handshake_rate: u32,
    /// What goes wrong during the drain.
    pub fault: Option<Fault>,
    /// How long traffic runs after the kill.
    pub settle_time: Duration,
}

/// What a running scenario is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Starting the router and the nodes.
    Starting,
    /// Connecting the peers' background load: connections so far, and in all.
    ConnectingPeers(u64, u64),
    /// Connecting to the source: connections so far, and in all.
    ConnectingSource(u64, u64),
    /// Running traffic before the drain.
    WarmingUp,
    /// Draining the source: connections moved, and in all.
    Draining(u64, u64),
    /// Running traffic after the source was killed.
    Settling,
    /// Waiting for the last replies.
    Verifying,
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => write!(formatter, "starting the router and the nodes"),
            Self::ConnectingPeers(done, all) => {
                write!(
                    formatter,
                    "connecting background load to the peers: {done} of {all}"
                )
            }
            Self::ConnectingSource(done, all) => {
                write!(formatter, "connecting clients to node 1: {done} of {all}")
            }
            Self::WarmingUp => write!(formatter, "running the workload"),
            Self::Draining(done, all) => {
                write!(formatter, "draining node 1: {done} of {all} moved")
            }
            Self::Settling => write!(formatter, "node 1 was killed with SIGKILL; traffic goes on"),
            Self::Verifying => write!(formatter, "verifying the last bytes"),
        }
    }
}

/// The results of a [`Scenario`].
#[derive(Clone, Debug, Serialize)]
pub struct ScenarioReport {
    /// The source's own account of the drain.
    pub drain: Option<DrainProgress>,
    /// What followed a kill without a drain.
    pub failover: Option<FailoverReport>,
    /// The clients that started on the source.
    pub source: Report,
    /// The clients that started on the peers.
    pub peers: Report,
    /// When the drain command was given, in milliseconds since the Unix epoch.
    pub start_unix_ms: u64,
    /// Verified replies a second to the source's clients, during the window.
    pub reply_rate: f64,
    /// The resident memory of the router and the peers, before the warm-up and after the window.
    pub resident_bytes: (u64, u64),
    /// The packets a second that a [`Fault::Flood`] sent.
    pub flood_rate: Option<f64>,
    /// The handshakes a second that those further clients completed, during the window.
    pub completed_handshake_rate: Option<f64>,
    /// The CPU time that a virtual machine's host took away during the window, in cores.
    pub stolen_cores: f64,
    /// How busy each thread was during the window.
    pub utilization: Utilization,
    /// The utilization that each node reports, in percent, before and after the window.
    pub node_loads: [Vec<Option<u64>>; 2],
    /// The thread counts of the run, as text.
    pub threads: String,
}

impl Scenario {
    /// The benchmark's run, with as many of its 15,000 connections as this machine can carry.
    pub fn size_for_machine(binary: impl Into<PathBuf>) -> Self {
        let core_count = count_cores();
        let affordable_count = core_count * CONNECTIONS_PER_CORE / 100 * 100;
        Self::size_for_connections(binary, affordable_count.min(FULL_CONNECTION_COUNT))
    }

    /// Lightens a run whose threads get only `cpu_share` of their cores' time. The rest is taken in
    /// bursts, after which each thread must catch up, so the load falls by more than the share.
    pub fn adapt_to_cpu_share(&mut self, cpu_share: f64) {
        let count = ((count_cores() * CONNECTIONS_PER_CORE) as f64 * cpu_share.powi(3)) as usize;
        self.connection_count = (count / 100 * 100).max(100).min(self.connection_count);
        self.background_count = self.connection_count;
        // The kernel must be free to move a thread away from a core that is taken.
        self.pins_threads = false;
    }

    /// The benchmark's run with `connection_count` connections on each node.
    pub fn size_for_connections(binary: impl Into<PathBuf>, connection_count: usize) -> Self {
        let count_threads = |connections_per_thread: usize, cores_per_thread: usize| {
            let max_count = count_cores().div_ceil(cores_per_thread);
            connection_count
                .div_ceil(connections_per_thread)
                .clamp(1, max_count)
        };
        Self {
            site: SiteOptions {
                binary: binary.into(),
                mode: ReplyMode::Relay,
                // A node or router thread that falls behind queues packets for hundreds of
                // milliseconds, so each is about half busy.
                workers: count_threads(2500, 4),
                peer_workers: None,
                network: None,
                uses_fast_path: false,
                balances_workers: false,
                has_replication: false,
                router_workers: count_threads(1500, 3),
                routing_lag: Duration::from_millis(500),
            },
            peer_count: 3,
            connection_count,
            workload: Workload::reference(),
            background_count: connection_count,
            peer_connection_counts: Vec::new(),
            generator_threads: count_threads(1100, 2),
            background_threads: count_threads(3300, 6),
            pins_threads: false,
            seed: 1,
            drains: true,
            crashed_node: None,
            handshake_rate: 0,
            fault: None,
            settle_time: Duration::from_secs(5),
        }
    }
}

/// Runs `scenario` with the site's files in the empty `directory`. Its processes end with it.
pub fn run_scenario(
    scenario: &Scenario,
    directory: &Path,
    report_stage: &mut dyn FnMut(Stage),
) -> Result<ScenarioReport> {
    ensure!(
        scenario.peer_count > 0,
        "peer_count is 0, expected at least 1"
    );
    report_stage(Stage::Starting);
    let mut layout = (scenario.site).generate_layout(directory, scenario.peer_count + 1)?;
    for node in &mut layout.nodes {
        node.application.name = scenario.workload.get_application_name().into();
    }
    run_scenario_on(scenario, Cluster::launch(layout)?, report_stage)
}

/// Runs `scenario` on a serving `cluster` of `peer_count + 1` nodes.
pub fn run_scenario_on(
    scenario: &Scenario,
    mut cluster: Cluster,
    report_stage: &mut dyn FnMut(Stage),
) -> Result<ScenarioReport> {
    let (mut source_load, mut peer_load) = connect_clients(scenario, &cluster, report_stage)?;
    let new_clients = (scenario.handshake_rate > 0)
        .then(|| start_new_clients(scenario, &cluster, &source_load))
        .transpose()?;
    if scenario.pins_threads {
        pin_threads(&cluster)?;
    }
    report_stage(Stage::WarmingUp);
    let initial_resident_bytes = measure_resident_bytes(&mut cluster)?;
    let flood = match scenario.fault {
        Some(Fault::Flood { packet_rate }) => Some(Flood::start(&cluster, packet_rate)?),
        _ => None,
    };
    sleep(WARM_UP_TIME);

    let initial_node_loads = list_node_loads(&cluster);
    source_load.open_window();
    peer_load.iter_mut().for_each(Generator::open_window);
    let (start, start_unix_ms) = (Instant::now(), read_wall_clock() / 1000);
    let initial_reply_count = source_load.get_progress().reply_count;
    let count_handshakes = || Some(new_clients.as_ref()?.get_progress().established_count);
    let initial_handshake_count = count_handshakes();
    let sampler = Sampler::start(&cluster)?;
    let (mut drain, mut failover) = (None, None);
    if let Some(index) = scenario.crashed_node {
        report_stage(Stage::Settling);
        failover = Some(crash_node(&mut cluster, index)?);
    } else if scenario.drains {
        drain = Some(drain_source(&mut cluster, scenario, report_stage)?);
    } else {
        // About the length of a drain, so that both windows have as many messages.
        sleep(2 * scenario.site.routing_lag);
    }
    sleep(scenario.settle_time);
    source_load.close_window();
    peer_load.iter().for_each(Generator::close_window);
    let reply_count = source_load.get_progress().reply_count - initial_reply_count;
    let reply_rate = reply_count as f64 / start.elapsed().as_secs_f64();
    let completed_handshake_rate = (count_handshakes().zip(initial_handshake_count))
        .map(|(count, initial)| (count - initial) as f64 / start.elapsed().as_secs_f64());
    let utilization = sampler.stop()?;
    let node_loads = [initial_node_loads, list_node_loads(&cluster)];
    let resident_bytes = (
        initial_resident_bytes,
        measure_resident_bytes(&mut cluster)?,
    );
    let flood_rate = flood.map(Flood::stop);
    // Messages of the window get their replies before the closing traffic starts.
    sleep(PROGRESS_INTERVAL);

    report_stage(Stage::Verifying);
    let source = source_load.stop()?;
    let mut peers = Report::default();
    for generator in peer_load.into_iter().chain(new_clients) {
        peers.merge(&generator.stop()?);
    }
    Ok(ScenarioReport {
        drain,
        failover,
        source,
        peers,
        start_unix_ms,
        reply_rate,
        resident_bytes,
        flood_rate,
        completed_handshake_rate,
        stolen_cores: utilization.compute_stolen_cores(),
        utilization,
        node_loads,
        threads: scenario.describe_threads(),
    })
}

/// Drains the source, and kills it as soon as it is safe to stop.
fn drain_source(
    cluster: &mut Cluster,
    scenario: &Scenario,
    report_stage: &mut dyn FnMut(Stage),
) -> Result<DrainProgress> {
    let mut admin = cluster.connect_admin(SOURCE)?;
    let mut target_fault = TargetFault::new(scenario.fault);
    let mut options = DrainOptions::default();
    let may_fail = !scenario.peer_connection_counts.is_empty();
    if may_fail {
        options.timeout_ms = SAFE_TO_STOP_PROMISE_MS as u64;
    }
    let mut progress = admin.start_drain(&options)?;
    while !progress.phase.is_finished() {
        report_stage(Stage::Draining(
            progress.moved,
            progress.moved + progress.remaining,
        ));
        let timeout = target_fault.inject_due_step(cluster, &progress)?;
        progress = admin.wait_for_drain(timeout.unwrap_or(PROGRESS_INTERVAL))?;
    }
    if may_fail && !progress.phase.is_success() {
        return Ok(progress);
    }
    ensure!(progress.phase.is_success(), "the drain failed: {progress}");
    cluster.nodes[SOURCE].kill()?;
    report_stage(Stage::Draining(progress.moved, progress.moved));
    report_stage(Stage::Settling);
    while let Some(timeout) = target_fault.inject_due_step(cluster, &progress)? {
        sleep(timeout);
    }
    Ok(progress)
}

/// Each node's own figure in percent, unless it has stopped or its release reports none.
pub(crate) fn list_node_loads(cluster: &Cluster) -> Vec<Option<u64>> {
    let get_load = |index| cluster.get_status(index).ok()?.load;
    let loads = (0..cluster.nodes.len()).map(get_load);
    loads
        .map(|load| Some((100.0 * load?.compute_utilization()).round() as u64))
        .collect()
}

/// Sums over the router and the peers. It fails with the log of one that has crashed.
fn measure_resident_bytes(cluster: &mut Cluster) -> Result<u64> {
    let mut resident_bytes = 0;
    for member in cluster
        .routers
        .iter_mut()
        .chain(&mut cluster.nodes[SOURCE + 1..])
    {
        if member.poll_exit().and_then(|status| status.signal()) != Some(libc::SIGKILL) {
            member.check_running()?;
            resident_bytes += member.measure_usage()?.resident_bytes;
        }
    }
    Ok(resident_bytes)
}

/// Places each group of clients by cordoning the other nodes. Returns the source's generator and
/// the peers' ones.
pub(crate) fn connect_clients(
    scenario: &Scenario,
    cluster: &Cluster,
    report_stage: &mut dyn FnMut(Stage),
) -> Result<(Generator, Vec<Generator>)> {
    let tls = load_tls_options(&cluster.ca_certificate())?;
    let create_options = |workload, connection_count| GeneratorOptions {
        seed: scenario.seed,
        thread_count: scenario.count_generator_threads(),
        ..GeneratorOptions::new(
            cluster.service_address(),
            tls.clone(),
            workload,
            connection_count,
        )
    };
    let mut peer_load = Vec::new();
    let mut first_client_id = scenario.connection_count;
    for (index, &count) in (SOURCE + 1..).zip(&scenario.peer_connection_counts) {
        serve_only(cluster, |other| other == index)?;
        let options = GeneratorOptions {
            first_client_id: first_client_id as u32,
            seed: scenario.seed.wrapping_add(first_client_id as u64),
            handshake_rate: 2 * SOURCE_HANDSHAKES_PER_WORKER * scenario.site.workers as u32,
            ..create_options(scenario.workload.clone(), count)
        };
        first_client_id += count;
        let generator = start_generator(options, peer_load.first(), &mut |done, all| {
            report_stage(Stage::ConnectingPeers(done, all));
        })?;
        peer_load.push(generator);
    }
    if scenario.background_count > 0 && peer_load.is_empty() {
        cluster.cordon(SOURCE)?;
        let name = if scenario.workload.rooms.is_some() {
            "chat-rooms"
        } else {
            "lobby"
        };
        let lobby = Workload::builtin(name).expect("the workload is embedded");
        let options = GeneratorOptions {
            first_client_id: scenario.connection_count as u32,
            ..create_options(lobby, scenario.background_count * scenario.peer_count)
        };
        peer_load.push(start_generator(options, None, &mut |done, all| {
            report_stage(Stage::ConnectingPeers(done, all));
        })?);
    }
    serve_only(cluster, |index| index == SOURCE)?;
    let options = GeneratorOptions {
        handshake_rate: SOURCE_HANDSHAKES_PER_WORKER * scenario.site.workers as u32,
        ..create_options(scenario.workload.clone(), scenario.connection_count)
    };
    let source_load = start_generator(options, peer_load.first(), &mut |done, all| {
        report_stage(Stage::ConnectingSource(done, all));
    })?;
    serve_only(cluster, |_| true)?;
    Ok((source_load, peer_load))
}

/// Starts the clients of [`Scenario::handshake_rate`] on the threads of `other`.
fn start_new_clients(
    scenario: &Scenario,
    cluster: &Cluster,
    other: &Generator,
) -> Result<Generator> {
    /// Above the IDs of every other client.
    const FIRST_CLIENT_ID: u32 = 1 << 24;
    let options = GeneratorOptions {
        seed: scenario.seed.wrapping_add(FIRST_CLIENT_ID.into()),
        first_client_id: FIRST_CLIENT_ID,
        thread_count: scenario.count_generator_threads(),
        handshake_rate: scenario.handshake_rate,
        ..GeneratorOptions::new(
            cluster.service_address(),
            load_tls_options(&cluster.ca_certificate())?,
            Workload::builtin("handshakes").expect("the workload is embedded"),
            // A connection lasts less than half a second, so the rate is the only limit.
            scenario.handshake_rate as usize / 2,
        )
    };
    start_generator(options, Some(other), &mut |_, _| {})
}

/// Cordons every other node. The calls run in parallel, because each waits for the routing lag.
pub(crate) fn serve_only(
    cluster: &Cluster,
    is_serving: impl Fn(usize) -> bool + Sync,
) -> Result<()> {
    let apply = &|index| match is_serving(index) {
        true => cluster.undrain(index).map(drop),
        false => cluster.cordon(index).map(drop),
    };
    // Some node must serve at every moment, because clients reconnect throughout.
    [true, false].into_iter().try_for_each(|is_undraining| {
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..cluster.nodes.len())
                .filter(|&index| is_serving(index) == is_undraining)
                .map(|index| scope.spawn(move || apply(index)))
                .collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("an admin call panicked"))
        })
    })
}

/// Starts a generator on the threads of any `other`, and waits until all its clients are connected.
pub(crate) fn start_generator(
    options: GeneratorOptions,
    other: Option<&Generator>,
    report_count: &mut dyn FnMut(u64, u64),
) -> Result<Generator> {
    let connection_count = options.connection_count as u64;
    let options = GeneratorOptions {
        balances_threads: true,
        ..options
    };
    let generator = Generator::start_beside(options, other)?;
    let (mut settled_count, mut progress_time) = (0, Instant::now());
    loop {
        let result = generator.wait_until_connected(PROGRESS_INTERVAL);
        let progress = generator.get_progress();
        report_count(progress.settled_count, connection_count);
        if progress.settled_count > settled_count {
            (settled_count, progress_time) = (progress.settled_count, Instant::now());
        }
        let is_stalled = progress_time.elapsed() > CONNECT_PROGRESS_TIMEOUT;
        match result {
            Ok(()) => return Ok(generator),
            Err(error) if progress.failed_count > 0 || is_stalled => {
                bail!("{error}: {}", generator.stop()?.describe_failures());
            }
            Err(_) => {}
        }
    }
}

impl ScenarioReport {
    /// The results of all clients.
    pub fn merge_clients(&self) -> Report {
        let mut all = self.source.clone();
        all.merge(&self.peers);
        all
    }

    /// Fails if a connection was lost or a byte was wrong.
    pub fn check_delivery(&self) -> Result<()> {
        self.merge_clients().check_connections()
    }

    /// Fails if the stall passed 300 ms or the drain 10 s. A busy machine can cause either.
    pub fn check_timing(&self) -> Result<()> {
        let all = self.merge_clients();
        let stall_ms = all.stall.compute_headline().max_ms();
        if stall_ms > STALL_PROMISE_MS {
            bail!(
                "the largest stall was {stall_ms:.0} ms, over the promised {STALL_PROMISE_MS} ms; \
                 the load generator itself was up to {:.0} ms late",
                all.lag.max_ms()
            );
        }
        let drain_ms = self
            .drain
            .as_ref()
            .and_then(|drain| drain.safe_to_stop_ms)
            .unwrap_or(0.0);
        ensure!(
            drain_ms <= SAFE_TO_STOP_PROMISE_MS,
            "the drain took {drain_ms:.0} ms, over the promised {SAFE_TO_STOP_PROMISE_MS} ms"
        );
        Ok(())
    }
}

impl fmt::Display for ScenarioReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.merge_clients();
        let mut write_row =
            |name: &str, value: &dyn fmt::Display| writeln!(formatter, "{name:24}{value}");
        if let Some(drain) = &self.drain {
            let moved = format!(
                "{} connections in {:.0} ms",
                drain.moved, drain.ownership_ms
            );
            write_row("moved", &moved)?;
            let safe_ms = drain.safe_to_stop_ms.unwrap_or(f64::NAN);
            write_row("safe to stop", &format_args!("after {safe_ms:.0} ms"))?;
            let freeze = format!(
                "p50 {:.1} ms, p99.9 {:.1} ms, max {:.1} ms",
                drain.median_freeze_ms, drain.p999_freeze_ms, drain.max_freeze_ms
            );
            write_row("freeze time", &freeze)?;
        }
        if let Some(failover) = &self.failover {
            let count = format!("{} connections", failover.takeovers);
            write_row("taken over", &count)?;
            let protection = (failover.protected_again_ms)
                .map_or("no".to_owned(), |time| format!("after {time:.0} ms"));
            write_row("protected again", &protection)?;
        }
        let lost_count = all.lost_count + all.connect_failure_count;
        write_row("connections lost", &lost_count)?;
        let megabytes = all.counters.bytes_verified as f64 / 1e6;
        let bytes = match all.violation_count {
            0 => format!("every byte right ({megabytes:.0} MB verified)"),
            count => format!("WRONG on {count} connections"),
        };
        write_row("data", &bytes)?;
        let datagrams = format!(
            "{}, and {} by injected loss",
            all.counters.datagrams_lost, all.counters.datagrams_lost_by_injection
        );
        write_row("datagrams lost", &datagrams)?;
        write_row(
            "load",
            &format_args!("{:.0} messages a second", self.reply_rate),
        )?;
        write_row(
            "stall, node 1's clients",
            &self.source.stall.compute_headline(),
        )?;
        write_row(
            "stall, peers' clients",
            &self.peers.stall.compute_headline(),
        )?;
        write_row("stall, sentinels", &self.source.stall.sentinel)?;
        write_row("stall, impaired half", &self.source.stall.impaired)?;
        write_row("load generator's lag", &all.lag)?;
        write_row(
            "stolen by the host",
            &format_args!(
                "{:.2} cores, and up to {} ms from one core at a time",
                self.stolen_cores,
                self.utilization.find_max_stolen_ms()
            ),
        )
    }
}
