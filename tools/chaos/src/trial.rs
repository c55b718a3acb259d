//! One trial: starts a site, loads it, runs a plan's scripts, and records the histories.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quic_handoff_checker::{FaultKind, RUN_FILE_NAME, Report, Run, check_directories};
use quic_handoff_cluster::SERVER_NAME;
use quic_handoff_history::print_progress;
use quic_handoff_load::{Generator, GeneratorOptions, TlsOptions, Workload, count_cores};
use serde::{Deserialize, Serialize};

use crate::capture::Capture;
use crate::cpu_waits::measure_cpu_waits;
use crate::failpoints::Failpoints;
use crate::network::Network;
use crate::plan::{Plan, SOURCE};
use crate::rooms::list_room_problems;
use crate::script::{POLL_INTERVAL, STEP_TIMEOUT, ScriptContext};
use crate::site::Site;
use crate::topology::Topology;

/// When each phase begins if the trial runs on several machines.
mod phase {
    use std::time::Duration;
    pub const CORDON_PEERS: Duration = Duration::from_secs(4);
    pub const LOAD_SOURCE: Duration = Duration::from_secs(7);
    pub const LOAD_ALL_NODES: Duration = Duration::from_secs(14);
    pub const RUN_SCRIPTS: Duration = Duration::from_secs(19);
    pub const STOP_CLIENTS: Duration = Duration::from_secs(34);
    pub const STOP_MEMBERS: Duration = Duration::from_secs(42);
}

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKES_PER_SECOND: usize = 3000;
/// Traffic goes on for this long after the last script has ended.
const TAIL_DURATION: Duration = Duration::from_secs(2);
/// After a failure, replicated connections are protected again within this time.
const PROTECTION_US: u64 = 1_000_000;
const CONNECTIONS_PER_CHECK_THREAD: usize = 2000;

/// What a sender may send at once above its pace: the initial congestion window
/// ([RFC 9002 §7.7](https://www.rfc-editor.org/rfc/rfc9002#section-7.7)), and the datagram that
/// crosses it.
const MAX_RESTART_BURST_BYTES: u64 = 14_720 + 1500;

/// The outcome of one trial.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct TrialResult {
    pub report: Report,
    /// Failures outside P1 to P6, such as a member's panic or a drain that never ended.
    pub problems: Vec<String>,
    pub drain_count: usize,
    /// The longest that a thread waited for a core. A stall of this length can be the machine's.
    pub max_cpu_wait_ms: u64,
}

impl TrialResult {
    pub fn is_passed(&self) -> bool {
        self.report.is_passed() && self.problems.is_empty()
    }
}

pub(crate) fn get_history_directory(directory: &Path) -> PathBuf {
    directory.join("histories")
}

/// Records a trial that runs wholly on this machine, and checks it.
pub(crate) fn run_local_trial(plan: &Plan, directory: &Path) -> Result<TrialResult> {
    let Recording {
        run,
        mut problems,
        max_cpu_wait,
    } = record_trial(plan, &Topology::create_loopback(), directory)?;
    let thread_count = match plan.is_peak() {
        true => count_cores(),
        false => plan.connection_count.div_ceil(CONNECTIONS_PER_CHECK_THREAD),
    };
    let directories = [get_history_directory(directory)];
    let report = check_directories(&directories, thread_count.min(count_cores()))?;
    let counts = &report.counts;
    if counts.max_restart_burst_bytes > MAX_RESTART_BURST_BYTES {
        let bytes = counts.max_restart_burst_bytes;
        problems.push(format!(
            "a new owner sent {bytes} bytes above its pace in its first millisecond"
        ));
    }
    if plan.traffic.abandoned_handshakes > 0.0
        && run.faults.is_empty()
        && counts.moved_handshakes == 0
    {
        problems.push("no handshake moved".into());
    }
    if counts.failed_handshakes > 0 && run.faults.is_empty() && !plan.can_fail_handshakes() {
        problems.push(format!(
            "{} handshakes failed without a fault",
            counts.failed_handshakes
        ));
    }
    let lost_count = counts.lost_with_owner + counts.lost_in_doubt + counts.lost_joining;
    if plan.uses_replication && lost_count > 0 && has_only_single_failures(&run) {
        problems.push(format!(
            "a single failure lost {lost_count} connections that had a standby"
        ));
    }
    Ok(TrialResult {
        report,
        problems,
        drain_count: run.drains.len(),
        max_cpu_wait_ms: max_cpu_wait.as_millis() as u64,
    })
}

/// Whether protection had time to return between any two faults, and none hit a connector.
fn has_only_single_failures(run: &Run) -> bool {
    let mut faults: Vec<_> = run.faults.iter().collect();
    faults.sort_by_key(|fault| fault.start_us);
    faults.iter().all(|it| it.kind != FaultKind::ConnectorCrash)
        && (faults.windows(2)).all(|pair| pair[0].end_us + PROTECTION_US < pair[1].start_us)
}

/// What one machine did and saw in a trial, besides the histories.
pub(crate) struct Recording {
    run: Run,
    pub problems: Vec<String>,
    max_cpu_wait: Duration,
}

/// Runs this machine's part of `plan`.
pub(crate) fn record_trial(
    plan: &Plan,
    topology: &Topology,
    directory: &Path,
) -> Result<Recording> {
    let history_directory = get_history_directory(directory);
    fs::create_dir_all(directory)?;
    fs::create_dir(&history_directory)
        .with_context(|| format!("cannot create {}", history_directory.display()))?;
    fs::write(directory.join("plan.txt"), format!("{plan:#?}\n"))?;
    let ring_size =
        (32 << 20) + plan.connection_count * (16 << 10) + usize::from(plan.is_peak()) * (512 << 20);
    let capture = Capture::start(
        topology,
        &history_directory,
        ring_size,
        plan.uses_replication,
    )?;
    let (network, failpoints) = (
        Network::new(topology.clone()),
        Failpoints::listen(plan.list_awaited_server_ids())?,
    );
    topology.wait_for_other_machines(Duration::ZERO);
    let site_directory = directory.join("site");
    let site = Site::start(
        plan,
        topology,
        &site_directory,
        &history_directory,
        &failpoints,
    )?;
    let generators = load_site(plan, topology, &site, &history_directory)?;

    if plan.uses_replication {
        wait_until_protected(topology, &site)?;
    }
    topology.wait_for_other_machines(phase::RUN_SCRIPTS);
    let context = ScriptContext {
        plan,
        topology,
        site: &site,
        network: &network,
        failpoints: &failpoints,
        generator: generators.first(),
        run: Mutex::default(),
    };
    let (mut problems, max_cpu_wait) = measure_cpu_waits(
        || site.list_pids(),
        || {
            let problems = run_scripts(&context);
            std::thread::sleep(TAIL_DURATION);
            topology.wait_for_other_machines(phase::STOP_CLIENTS);
            problems
        },
    );
    let mut run = context
        .run
        .into_inner()
        .expect("no thread panics with the lock");

    let mut client_report = quic_handoff_load::Report::default();
    std::thread::scope(|scope| {
        let stop_generator = |generator: Generator| scope.spawn(|| generator.stop());
        let threads: Vec<_> = generators.into_iter().map(stop_generator).collect();
        threads.into_iter().try_for_each(|thread| {
            let report = thread.join().expect("stop does not panic");
            report.map(|report| client_report.merge(&report))
        })
    })?;
    if plan.uses_rooms {
        let has_faults = !run.faults.is_empty() || plan.can_fail_handshakes();
        problems.extend(list_room_problems(&client_report, has_faults));
    }
    topology.wait_for_other_machines(phase::STOP_MEMBERS);
    print_counters(topology, &site);
    problems.extend(site.list_crashes());
    // Any real process can wait 10 ms for a core.
    run.has_slow_target = true;
    run.connection_id_key = site.read_connection_id_key()?;
    drop(site);
    let capture = capture.stop()?;
    run.capture_drop_count = capture.drop_count;
    run.has_replication = plan.uses_replication;
    // Only a fault replaces an owner, so a handoff keeps P3 at the nodes' output.
    let first_fault_us = run.faults.iter().map(|fault| fault.start_us).min();
    run.fenced_packets = capture.unrelayed_replies;
    (run.fenced_packets).retain(|&(_, time_us)| first_fault_us.is_some_and(|it| it <= time_us));
    if let Some(machine) = &topology.machine {
        run.clock_uncertainty_us = machine.clock_uncertainty.as_micros() as u64;
    }
    fs::write(
        history_directory.join(RUN_FILE_NAME),
        serde_json::to_vec_pretty(&run)?,
    )?;
    Ok(Recording {
        run,
        problems,
        max_cpu_wait,
    })
}

/// Opens the plan's connections on [`SOURCE`], and then a quarter as many on all nodes.
fn load_site(
    plan: &Plan,
    topology: &Topology,
    site: &Site,
    history_directory: &Path,
) -> Result<Vec<Generator>> {
    let mut generators = Vec::new();
    let mut add_clients = |connection_count: usize| -> Result<()> {
        let Some((machine_index, machine_count)) = topology.find_client_share() else {
            return Ok(());
        };
        let tls = TlsOptions {
            ca_pem: site.read_ca_certificate()?,
            server_name: SERVER_NAME.to_owned(),
            key_log: None,
        };
        let workload = Workload::parse(&plan.format_workload())?;
        let generator = Generator::start(GeneratorOptions {
            seed: plan.seed,
            handshake_rate: HANDSHAKES_PER_SECOND.div_ceil(machine_count) as u32,
            first_client_id: ((2 * machine_index + generators.len()) << 24) as u32,
            history_directory: Some(history_directory.to_owned()),
            ..GeneratorOptions::new(
                topology.get_service_address(),
                tls,
                workload.scale_rates(plan.traffic.rate_scale)?,
                connection_count.div_ceil(machine_count),
            )
        })?;
        // The checker checks a connection that failed here, with the histories to explain it.
        // Separate machines keep to the clock instead of waiting.
        if topology.machine.is_none()
            && let Err(error) = generator.wait_until_connected(CONNECT_TIMEOUT)
        {
            print_progress(format_args!("{error:#}"));
        }
        generators.push(generator);
        Ok(())
    };
    let set_peers_cordoned = |is_cordoned: bool| {
        let set_cordoned = move |server_id| -> Result<_> {
            let mut admin = site.connect_admin(server_id)?;
            Ok(if is_cordoned {
                admin.cordon()?
            } else {
                admin.undrain()?
            })
        };
        let peers = topology
            .list_local_server_ids()
            .into_iter()
            .filter(|&id| id != SOURCE)
            .filter(|&id| is_cordoned || plan.unfit_target.is_none_or(|unfit| unfit.0 != id));
        std::thread::scope(|scope| {
            let threads: Vec<_> = peers
                .map(|id| scope.spawn(move || set_cordoned(id)))
                .collect();
            let mut results = threads.into_iter().map(|thread| thread.join());
            results.try_for_each(|result| result.expect("admin calls do not panic").map(drop))
        })
    };
    topology.wait_for_other_machines(phase::CORDON_PEERS);
    set_peers_cordoned(true)?;
    topology.wait_for_other_machines(phase::LOAD_SOURCE);
    add_clients(plan.connection_count)?;
    topology.wait_for_other_machines(phase::LOAD_ALL_NODES);
    set_peers_cordoned(false)?;
    if plan.peer_capacity.is_none() && !plan.has_rooms_on_one_worker() {
        topology.wait_for_other_machines(phase::LOAD_ALL_NODES + plan.routing_lag);
        add_clients(plan.connection_count.div_ceil(4))?;
    }
    if plan.is_peak() {
        crate::peak::fill_site(plan, site, add_clients)?;
    }
    Ok(generators)
}

/// Waits until each node has reported that all of its connections have a standby.
fn wait_until_protected(topology: &Topology, site: &Site) -> Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    for server_id in topology.list_local_server_ids() {
        let mut admin = site.connect_admin(server_id)?;
        loop {
            let status = admin.get_status()?;
            let (protected_count, total_count) = (status.protected_connections, status.connections);
            if protected_count >= total_count {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "node {server_id} protects {protected_count} of {total_count} connections after {STEP_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

fn run_scripts(context: &ScriptContext) -> Vec<String> {
    std::thread::scope(|scope| {
        let scripts = context.plan.scripts.iter();
        let threads: Vec<_> = scripts
            .map(|script| scope.spawn(|| context.run_script(script)))
            .collect();
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("scripts do not panic"));
        results
            .filter_map(Result::err)
            .map(|error| format!("{error:#}"))
            .collect()
    })
}

/// Writes the running nodes' counters to the trial's log, for the diagnosis of a failure.
fn print_counters(topology: &Topology, site: &Site) {
    for server_id in topology.list_local_server_ids() {
        if let Ok(Ok(status)) = site
            .connect_admin(server_id)
            .map(|mut admin| admin.get_status())
        {
            let mut counters = status.counters;
            counters.retain(|_, count| *count > 0);
            print_progress(format_args!("node {server_id}: {counters:?}"));
        }
    }
}
