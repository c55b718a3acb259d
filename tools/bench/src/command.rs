//! The `bench` command.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_cluster::VethNetwork;
use quic_handoff_config::ReplyMode;
use quic_handoff_gateway_tools::{ProbeBackendArguments, run_probe_backend};
use quic_handoff_history::{print_progress, print_result, write_result};
use quic_handoff_load::{Workload, count_cores};

use crate::crash::{CrashReport, run_crash};
use crate::gateway::measure_gateway;
use crate::hard_cases::{run_hard_case, table};
use crate::links::{run_distant_peers, run_downloads};
use crate::measurements::{
    measure_handoff_cpu, measure_handshakes, measure_reconnection, measure_steady_state,
};
use crate::peak::{self, NodeCapacity, measure_capacity};
use crate::plot::Plot;
use crate::results::Results;
use crate::scale::measure_scale;
use crate::scenario::SOURCE;
use crate::server::{Server, ServerArgument, ServerKind, ServerOptions};
use crate::upgrade::{UpgradeResult, measure_upgrade};
use crate::{
    FULL_CONNECTION_COUNT, Fault, QuinnServerArguments, Scenario, ScenarioReport, SiteOptions,
    run_scenario, start_quinn_server,
};

/// Enough clients to saturate a server with one thread.
const BULK_CONNECTION_COUNT: usize = 4;
/// The handshakes a second of the open-handshakes parts.
const HANDSHAKE_RATE: u32 = 1_000;

/// Measures drains and steady-state cost on this machine, beside a quinn server.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,
    /// What to measure
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "drain,no-drain,single-peer,reconnect,handoff-cpu,steady,handshakes,bulk,long-path"
    )]
    parts: Vec<Part>,
    /// The servers to compare. KIND is quinn, quinn-ack-frequency, relay, direct (behind a router)
    /// or standalone (direct mode without a router). The last three take the prefix fast-,
    /// which needs --veth. Repeat a kind to find its best thread count
    #[arg(
        long,
        value_name = "KIND[:THREADS[:ROUTER_THREADS]]",
        value_delimiter = ',',
        default_value = "quinn,quinn-ack-frequency,relay,direct"
    )]
    servers: Vec<ServerArgument>,
    /// How often to run each part. Parts alternate, and stalls are pooled
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// The connections on the source [default: 15000, or what this machine can carry]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=300_000))]
    connections: Option<u32>,
    /// The lobby connections on each peer [default: as many as on the source, up to 15000]
    #[arg(long, value_name = "N")]
    background_connections: Option<usize>,
    /// A workload file, or the name of a built-in workload
    #[arg(long, value_name = "FILE|NAME", default_value = "reference")]
    workload: String,
    /// Multiplies every rate of the workload
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    rate_scale: f64,
    /// The connections that one node can serve, for the peak, full-site and crash parts [default: measured]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=300_000))]
    capacity: Option<u32>,
    /// The nodes of the site in the crash parts. All but four start without connections
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=400))]
    site_nodes: u16,
    /// Drains in direct mode instead of relay mode
    #[arg(long)]
    direct: bool,
    /// Gives each server a network namespace and a veth pair to the clients, instead of loopback. Needs root
    #[arg(long)]
    veth: bool,
    /// Drains on the fast path
    #[arg(long, requires = "veth")]
    fast_path: bool,
    /// Sets handoff.balance_workers on the nodes
    #[arg(long)]
    balance_workers: bool,
    /// Sets replication.enabled on the nodes. The failover and kill-standby parts always do
    #[arg(long)]
    replication: bool,
    /// Worker threads of each node [default: by connections and cores]
    #[arg(long, value_name = "N")]
    workers: Option<usize>,
    /// Worker threads of the router [default: by connections and cores]
    #[arg(long, value_name = "N")]
    router_workers: Option<usize>,
    /// Threads of the load generator [default: by connections and cores]
    #[arg(long, value_name = "N")]
    generator_threads: Option<usize>,
    /// How long traffic runs after the kill, and the length of a steady-state measurement
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Packets a second of the flood part
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..=200_000))]
    flood_rate: u32,
    /// The seed of the first repetition
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The quic-handoff program that runs the servers [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Writes an SVG plot of the drain with the median stall. Needs the parts drain and no-drain
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Prints all results as one JSON object, and the table to standard error
    #[arg(long)]
    json: bool,
}

impl Arguments {
    fn has_thread_counts(&self) -> bool {
        (self
            .workers
            .or(self.router_workers)
            .or(self.generator_threads))
        .is_some()
    }
}

#[derive(Debug, clap::Subcommand)]
enum Subcommand {
    QuinnServer(QuinnServerArguments),
    ProbeBackend(ProbeBackendArguments),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Part {
    /// Drain a node to three peers, and kill it
    Drain,
    /// The same traffic without a drain
    NoDrain,
    /// Drain a node to one peer
    SinglePeer,
    /// Drain a node at 70% of its capacity to peers at 85%, 65% and 35%
    Peak,
    /// Those peers at 85%, without a drain
    PeakNoDrain,
    /// Ask for a drain that the peers cannot hold
    FullSite,
    /// Kill and restart a node of the peak run, whose clients reconnect
    Crash,
    /// The same traffic without the crash
    NoCrash,
    /// Drain connections of which 5% have large buffers, over 1 Gbit/s links. Needs --veth
    Downloads,
    /// The same traffic without a drain
    DownloadsNoDrain,
    /// Drain with 30 ms and 0.1% loss between the nodes. Needs --veth
    DistantPeers,
    /// Drain during 1,000 handshakes a second, of which a tenth are abandoned
    OpenHandshakes,
    /// The same traffic without a drain
    OpenHandshakesNoDrain,
    /// Kill a replicated node without a drain
    Failover,
    /// Kill a standby of a replicated node
    KillStandby,
    /// Kill a target during the drain
    KillTarget,
    /// Pause a target for 1 s during the drain
    PauseTarget,
    /// Drain while the benchmark's own site gets Initial packets and junk on loopback
    Flood,
    /// Clients reconnect to the quinn server instead of moving
    Reconnect,
    /// CPU time for one handoff
    HandoffCpu,
    /// CPU for a message, memory for a connection, and latency
    Steady,
    /// The most messages a second within a p99.9 delay of 5 ms
    Scale,
    /// Handshakes a second
    Handshakes,
    /// Bulk goodput
    Bulk,
    /// The goodput of one download with a large bandwidth-delay product
    LongPath,
    /// One download on paths with loss, reordering, pauses and queues, beside quinn and Linux's TCP. Needs --veth
    Paths,
    /// Latency, CPU for a message and a drain, with the application behind the gateway
    Gateway,
    /// Replace the four nodes, the router and the connector of a gateway site in place
    Upgrade,
    /// The same with one node, which is replaced twice
    UpgradeOneNode,
    /// Drain one worker that has 3,000 players and 42,000 idle connections
    SaturatedSource,
    /// Drain 300 players beside 400 downloads that saturate two workers
    BulkDownloads,
    /// Drain four workers on which eight connections take 30% of a core each
    HotConnections,
    /// Offer one worker twice its capacity for 6 s
    Overload,
    /// 15,000 clients connect at once to three busy workers
    HandshakeStorm,
    /// Drain 250,000 mostly idle connections from four workers
    ManyIdle,
    /// The same with a million. Needs 40 GB
    MillionIdle,
    /// Drain 12 of 16 nodes, with 15,000 connections each, as one plan
    RackEvacuation,
    /// 2,048 clients on three nodes join one room in 0.5 s
    RoomJoinStorm,
}

/// Runs the command. It fails if a byte was wrong, or a connection was lost without a fault.
pub fn run_bench(arguments: Arguments) -> Result<()> {
    if let Some(Subcommand::QuinnServer(arguments)) = &arguments.subcommand {
        print_result(start_quinn_server(arguments)?)?;
        loop {
            std::thread::park();
        }
    }
    if let Some(Subcommand::ProbeBackend(arguments)) = &arguments.subcommand {
        return run_probe_backend(arguments);
    }
    let has_plot_parts = [Part::Drain, Part::NoDrain]
        .iter()
        .all(|it| arguments.parts.contains(it));
    ensure!(
        arguments.plot.is_none() || has_plot_parts,
        "--plot needs --parts to include drain and no-drain"
    );
    ensure!(
        arguments.veth
            || !arguments
                .servers
                .iter()
                .any(|server| server.kind.uses_fast_path()),
        "--servers names a fast- kind, which needs --veth"
    );
    let scenario = build_scenario(&arguments)?;
    let mut results = Results {
        settings: describe_settings(&arguments, &scenario),
        ..Results::default()
    };
    print_progress(&results.settings);
    let outcome = (0..arguments.repeats).try_for_each(|repetition| {
        let scenario = Scenario {
            seed: arguments.seed.wrapping_add(repetition.into()),
            ..scenario.clone()
        };
        arguments.parts.iter().try_for_each(|&part| {
            print_progress(format_args!(
                "repetition {} of {}: {part:?}",
                repetition + 1,
                arguments.repeats
            ));
            run_part(part, &arguments, &scenario, &mut results)
                .with_context(|| format!("{part:?} failed with seed {}", scenario.seed))
        })
    });
    // The results so far are printed after a failure too.
    if arguments.json {
        print_progress(results.to_string().trim_end());
        print_result(serde_json::to_string(&results)?)?;
    } else {
        write_result(&results)?;
    }
    outcome?;
    if let Some(path) = &arguments.plot {
        std::fs::write(path, select_plot(&results, arguments.duration).to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    check_results(&results)
}

fn build_scenario(arguments: &Arguments) -> Result<Scenario> {
    let binary = arguments
        .binary
        .clone()
        .map_or_else(std::env::current_exe, Ok)?;
    let defaults = match arguments.connections {
        Some(count) => Scenario::size_for_connections(binary, count as usize),
        None => Scenario::size_for_machine(binary),
    };
    Ok(Scenario {
        site: SiteOptions {
            mode: if arguments.direct {
                ReplyMode::Direct
            } else {
                ReplyMode::Relay
            },
            workers: arguments.workers.unwrap_or(defaults.site.workers),
            router_workers: arguments
                .router_workers
                .unwrap_or(defaults.site.router_workers),
            network: arguments.veth.then(create_network).transpose()?,
            uses_fast_path: arguments.fast_path,
            balances_workers: arguments.balance_workers,
            has_replication: arguments.replication,
            ..defaults.site
        },
        workload: Workload::load_by_name(&arguments.workload)?.scale_rates(arguments.rate_scale)?,
        background_count: (arguments.background_connections)
            .unwrap_or(defaults.connection_count.min(FULL_CONNECTION_COUNT)),
        generator_threads: arguments
            .generator_threads
            .unwrap_or(defaults.generator_threads),
        settle_time: arguments.duration,
        ..defaults
    })
}

/// Moves this process, which has only one thread so far, to a new namespace with a veth network.
#[allow(
    unsafe_code,
    reason = "rustix has no safe call for the network namespace alone"
)]
fn create_network() -> Result<Arc<VethNetwork>> {
    // A router and four nodes.
    const MEMBER_COUNT: usize = 5;
    // SAFETY: only unsharing the descriptor table could invalidate other threads' descriptors.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }
        .context("--veth needs root, to create network namespaces")?;
    VethNetwork::create(MEMBER_COUNT, count_cores()).map(Arc::new)
}

fn describe_settings(arguments: &Arguments, scenario: &Scenario) -> String {
    format!(
        "{} cores; {} connections, workload {} x {}",
        count_cores(),
        scenario.connection_count,
        arguments.workload,
        arguments.rate_scale,
    )
}

fn run_part(
    part: Part,
    arguments: &Arguments,
    scenario: &Scenario,
    results: &mut Results,
) -> Result<()> {
    let plan_variant = |edit: &dyn Fn(&mut Scenario)| {
        let mut scenario = scenario.clone();
        edit(&mut scenario);
        // A flood needs more CPU time than the site's share of the cores.
        if !arguments.has_thread_counts() && part != Part::Flood {
            scenario.dedicate_cores(count_cores());
        }
        scenario
    };
    let run_variant = |edit: &dyn Fn(&mut Scenario)| {
        let directory = crate::create_directory()?;
        run_scenario(&plan_variant(edit), directory.path(), &mut |_| {})
    };
    let run_with_fault = |fault| run_variant(&|it| it.fault = Some(fault));
    let servers: Vec<_> = (arguments.servers.iter())
        .map(|server| server.resolve_threads(scenario))
        .collect();
    let mut single_thread_servers = servers.clone();
    (single_thread_servers.iter_mut()).for_each(|server| server.threads = 1);
    single_thread_servers.dedup();
    let mut record_hard_case = |case| {
        let first_count = arguments.connections.map(|count| count as usize);
        let report = run_hard_case(case, scenario, arguments.rate_scale, first_count)?;
        results.hard_cases.0.push(report);
        anyhow::Ok(())
    };
    match part {
        Part::SaturatedSource => record_hard_case(&table::SATURATED_SOURCE)?,
        Part::BulkDownloads => record_hard_case(&table::BULK_DOWNLOADS)?,
        Part::HotConnections => record_hard_case(&table::HOT_CONNECTIONS)?,
        Part::Overload => record_hard_case(&table::OVERLOAD)?,
        Part::HandshakeStorm => record_hard_case(&table::HANDSHAKE_STORM)?,
        Part::ManyIdle => record_hard_case(&table::MANY_IDLE)?,
        Part::MillionIdle => record_hard_case(&table::MILLION_IDLE)?,
        Part::RackEvacuation => record_hard_case(&table::RACK_EVACUATION)?,
        Part::RoomJoinStorm => record_hard_case(&table::ROOM_JOIN_STORM)?,
        Part::Drain => results.drain.push(run_variant(&|_| {})?),
        Part::NoDrain => results.no_drain.push(run_variant(&|it| it.drains = false)?),
        Part::SinglePeer => results
            .single_peer
            .push(run_variant(&|it| it.peer_count = 1)?),
        Part::Peak => {
            let run = run_at_peak(arguments, scenario, peak::PEAK, results)?;
            results.peak.push(run);
        }
        Part::PeakNoDrain => {
            let run = run_at_peak(arguments, scenario, peak::PEAK_WITHOUT_DRAIN, results)?;
            results.peak_no_drain.push(run);
        }
        Part::FullSite => {
            let run = run_at_peak(arguments, scenario, peak::FULL_SITE, results)?;
            results.full_site.push(run);
        }
        Part::Crash | Part::NoCrash => {
            let scenario = plan_peak(arguments, scenario, peak::PEAK, results)?;
            let run = run_crash(&scenario, arguments.site_nodes.into(), part == Part::Crash)?;
            results.crash.push(run);
        }
        Part::Downloads => (results.downloads).push(run_downloads(&plan_variant(&|_| {}))?),
        Part::DownloadsNoDrain => (results.downloads_no_drain)
            .push(run_downloads(&plan_variant(&|it| it.drains = false))?),
        Part::DistantPeers => {
            (results.distant_peers).push(run_distant_peers(&plan_variant(&|_| {}))?)
        }
        Part::OpenHandshakes => {
            (results.open_handshakes).push(run_variant(&|it| it.handshake_rate = HANDSHAKE_RATE)?)
        }
        Part::OpenHandshakesNoDrain => {
            (results.open_handshakes_no_drain).push(run_variant(&|it| {
                (it.handshake_rate, it.drains) = (HANDSHAKE_RATE, false)
            })?)
        }
        Part::Failover => results.failover.push(run_variant(&|it| {
            (it.crashed_node, it.site.has_replication) = (Some(SOURCE), true)
        })?),
        Part::KillStandby => results.kill_standby.push(run_variant(&|it| {
            (it.crashed_node, it.site.has_replication) = (Some(SOURCE + 1), true)
        })?),
        Part::KillTarget => results.kill_target.push(run_with_fault(Fault::KillTarget)?),
        Part::PauseTarget => results
            .pause_target
            .push(run_with_fault(Fault::PauseTarget)?),
        Part::Flood => {
            let packet_rate = arguments.flood_rate;
            results
                .flood
                .push(run_with_fault(Fault::Flood { packet_rate })?);
        }
        Part::Reconnect => {
            let server = Server::start(ServerOptions::new(ServerKind::Quinn, scenario), scenario)?;
            results
                .reconnect
                .push(measure_reconnection(&server, scenario)?);
        }
        Part::Gateway => results.gateway.push(measure_gateway(scenario)?),
        Part::Upgrade => results.upgrade.push(measure_upgrade(scenario, 4)?),
        Part::UpgradeOneNode => results.upgrade.push(measure_upgrade(scenario, 1)?),
        Part::HandoffCpu => results
            .handoff_cpu_us
            .push(measure_handoff_cpu(&plan_variant(&|_| {}))?),
        Part::Steady => {
            (results.steady).measure_servers(&servers, scenario, measure_steady_state)?
        }
        Part::Scale => (results.scale).record_runs(&servers, |it| measure_scale(it, scenario)),
        Part::Handshakes => (results.handshakes).measure_servers(
            &single_thread_servers,
            &scenario.derive_handshakes()?,
            measure_handshakes,
        )?,
        Part::Bulk => (results.bulk).measure_servers(
            &single_thread_servers,
            &scenario.derive_downloads("bulk", BULK_CONNECTION_COUNT)?,
            measure_steady_state,
        )?,
        Part::Paths => results.paths.measure_paths(scenario)?,
        Part::LongPath => (results.long_path).measure_servers(
            &single_thread_servers,
            &scenario.derive_downloads("long-path", 1)?,
            measure_steady_state,
        )?,
    }
    Ok(())
}

/// The scenario with each node at its part of the capacity, which the first call measures.
fn plan_peak(
    arguments: &Arguments,
    scenario: &Scenario,
    load: peak::SiteLoad,
    results: &mut Results,
) -> Result<Scenario> {
    let mut scenario = scenario.derive_peak(arguments.workers.unwrap_or(1), count_cores());
    scenario.pins_threads &= arguments
        .router_workers
        .or(arguments.generator_threads)
        .is_none();
    let site = &mut scenario.site;
    site.router_workers = arguments.router_workers.unwrap_or(site.router_workers);
    scenario.generator_threads =
        (arguments.generator_threads).unwrap_or(scenario.generator_threads);
    let capacity = match (results.capacity, arguments.capacity) {
        (Some(capacity), _) => capacity,
        (None, Some(count)) => NodeCapacity::new(&scenario, count as usize),
        (None, None) => measure_capacity(&scenario)?,
    };
    results.capacity = Some(capacity);
    Ok(scenario.apply_site_load(load, capacity))
}

fn run_at_peak(
    arguments: &Arguments,
    scenario: &Scenario,
    load: peak::SiteLoad,
    results: &mut Results,
) -> Result<ScenarioReport> {
    let scenario = Scenario {
        drains: load != peak::PEAK_WITHOUT_DRAIN,
        ..plan_peak(arguments, scenario, load, results)?
    };
    run_scenario(&scenario, crate::create_directory()?.path(), &mut |_| {})
}

fn select_plot(results: &Results, settle_time: Duration) -> Plot<'_> {
    let get_stall = |run: &ScenarioReport| run.source.stall.compute_headline().max_ms();
    let mut pairs: Vec<_> = results.drain.iter().zip(&results.no_drain).collect();
    pairs.sort_by(|a, b| get_stall(a.0).total_cmp(&get_stall(b.0)));
    let (drain, no_drain) = pairs[pairs.len() / 2];
    let drain_ms = drain.drain.as_ref().map_or(0.0, |it| it.elapsed_ms);
    Plot {
        drain,
        no_drain,
        end_seconds: drain_ms / 1e3 + settle_time.as_secs_f64(),
    }
}

fn check_results(results: &Results) -> Result<()> {
    results.handshakes.check_completion()?;
    results.hard_cases.check_delivery()?;
    for comparison in [&results.steady, &results.bulk, &results.long_path] {
        comparison.check_delivery()?;
    }
    let lossless = [
        &results.drain,
        &results.no_drain,
        &results.single_peer,
        &results.flood,
        &results.failover,
        &results.kill_standby,
        &results.peak,
        &results.peak_no_drain,
        &results.full_site,
        &results.downloads,
        &results.downloads_no_drain,
        &results.distant_peers,
        &results.open_handshakes,
        &results.open_handshakes_no_drain,
    ];
    lossless
        .into_iter()
        .flatten()
        .try_for_each(ScenarioReport::check_delivery)?;
    (results.upgrade.iter()).try_for_each(UpgradeResult::check_delivery)?;
    (results.crash.iter()).try_for_each(CrashReport::check_delivery)?;
    let faulted = results.kill_target.iter().chain(&results.pause_target);
    let violation_count: u64 = faulted.map(|run| run.merge_clients().violation_count).sum();
    ensure!(
        violation_count == 0,
        "{violation_count} connections received wrong bytes"
    );
    Ok(())
}
