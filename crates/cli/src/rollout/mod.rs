//! `rollout`: its arguments, the choice of nodes, and the report.

mod drain_step;
mod executor;
mod handshakes;
mod hold;
mod in_place;
mod ledger;
mod machine_failures;
mod monitor;
mod patch;
mod report;
mod routers;
mod schedule;
mod session;
mod state;
mod target_check;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quic_handoff_admin::MemberStatus;
use quic_handoff_types::ServerId;

use crate::drain::DeadlineOptions;
use crate::lock::lock_path;
use crate::output::{format_list, print_json_outcome, print_outcome, print_progress};
use crate::site::{NodeAddress, Site, parse_server_id, select_nodes};
use executor::Executor;
use handshakes::Roots;
pub use in_place::is_taking_over;
use report::Report;
use session::has_stopped_gracefully;
use state::{NodeRecord, RolloutState, Stage};

#[derive(clap::Args)]
pub struct Arguments {
    /// A node's or an administrator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The shell command that patches and restarts one drained node. Its environment has
    /// QUIC_HANDOFF_SERVER_ID, QUIC_HANDOFF_HOST (the node's IP address) and QUIC_HANDOFF_ADDRESS
    #[arg(
        long = "exec",
        value_name = "COMMAND",
        required_unless_present = "router_command",
        default_value = "",
        hide_default_value = true
    )]
    command: String,
    /// The same for each router, one at a time after the nodes. It has no QUIC_HANDOFF_SERVER_ID
    #[arg(long = "router-exec", value_name = "COMMAND")]
    router_command: Option<String>,
    /// The most nodes that are drained or down at one time
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    max_unavailable: u16,
    #[command(flatten)]
    deadline: DeadlineOptions,
    /// How long a node may take to serve again after the command has returned
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    restart_timeout: Duration,
    /// The command leaves the node's process running, so undrain the node when it returns
    #[arg(long)]
    no_restart: bool,
    /// Drain nothing: COMMAND upgrades the node in place, as `systemctl reload` does
    #[arg(long, conflicts_with_all = ["no_restart", "on_timeout"])]
    in_place: bool,
    /// The CAs that clients trust, if a patch changes the CA of the certificates [default: this
    /// machine's, or else the CA of the earlier certificates]
    #[arg(long, value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// Accept a patch after which some clients cannot connect, as when it removes a name or a protocol
    #[arg(long, conflicts_with = "ca_certificate")]
    allow_handshake_changes: bool,
    /// Leave these nodes out
    #[arg(long, value_name = "ID", value_delimiter = ',', value_parser = parse_server_id)]
    skip: Vec<ServerId>,
    /// Records progress until the rollout has succeeded [default: rollout-SITE.json]
    #[arg(long, value_name = "FILE")]
    state_file: Option<PathBuf>,
    /// Resume an unfinished rollout even though COMMAND has changed
    #[arg(long)]
    resume: bool,
    /// Run COMMAND on the nodes that an unfinished rollout has patched too, as in a rollback
    #[arg(long, conflicts_with = "resume")]
    from_start: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run_rollout(arguments: &Arguments) -> Result<ExitCode> {
    let start_time = Instant::now();
    let site = Site::load(&arguments.config)?;
    let roots = Roots::load(arguments.ca_certificate.as_deref())?;
    let default_path = || format!("rollout-{}.json", site.name).into();
    let state_path = arguments.state_file.clone().unwrap_or_else(default_path);
    // Two rollouts at once would exceed `--max-unavailable`, and one could stop a node that the
    // other has just returned to service.
    let _lock = lock_path(&arguments.config, "rollout")?;
    let routers = routers::RouterRollout::prepare(arguments, &state_path)?;
    let has_nodes = routers.is_none() || !arguments.command.is_empty();
    let mut report = match has_nodes {
        true => patch_nodes(arguments, &site, &state_path, roots)?,
        false => Report::default(),
    };
    if let Some(routers) = routers.filter(|_| report.failures.is_empty()) {
        routers.patch_routers(&mut report);
    }
    report.elapsed_ms = start_time.elapsed().as_secs_f64() * 1e3;
    if arguments.json {
        print_json_outcome(&report)?;
    } else {
        print_outcome(&report);
    }
    if report.failures.is_empty() {
        if has_nodes {
            std::fs::remove_file(&state_path)
                .with_context(|| format!("cannot remove {}", state_path.display()))?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    print_progress(format_args!(
        "error: the rollout is incomplete:\n  {}\nRun the same command again to resume from {}; --skip ID leaves a node out.",
        report.failures.join("\n  "),
        state_path.display()
    ));
    Ok(ExitCode::FAILURE)
}

fn patch_nodes(
    arguments: &Arguments,
    site: &Site,
    state_path: &Path,
    roots: Roots,
) -> Result<Report> {
    // With two lists, a node that joins between them would be neither patched nor absent.
    let members = site.list_members()?;
    let state = prepare_state(arguments, site, &members, state_path)?;
    let mut silent_ids = site.find_silent_nodes(&members)?;
    silent_ids.retain(|server_id| !state.nodes.contains_key(server_id));
    let absent = find_absent_nodes(arguments, site, &members, &state, &silent_ids)?;
    silent_ids.retain(|server_id| !arguments.skip.contains(server_id));
    state.save(state_path)?;

    let mut report = match report_dead_patched_nodes(arguments, site, &state)? {
        Some(report) => report,
        None => Executor::new(arguments, site, state_path, state, members, roots).patch_nodes(),
    };
    report.failures.extend(absent.iter().map(|address| {
        format!("no live node is at {address}; start it, or remove it from the configuration file")
    }));
    report.failures.extend(silent_ids.iter().map(|server_id| {
        format!("node {server_id} is silent; start it, or run `declare-dead` if it is down")
    }));
    report.absent.extend(absent);
    Ok(report)
}

/// Merges the record of an unfinished rollout with the nodes that are live now.
fn prepare_state(
    arguments: &Arguments,
    site: &Site,
    members: &[MemberStatus],
    path: &Path,
) -> Result<RolloutState> {
    let mut state = RolloutState::load(path)?.unwrap_or_else(|| RolloutState {
        site: site.name.clone(),
        command: arguments.command.clone(),
        nodes: Default::default(),
        release: None,
        profiles: Vec::new(),
        unreported: Default::default(),
    });
    ensure!(
        state.site == site.name,
        "{} belongs to site {}, not {}; name another --state-file",
        path.display(),
        state.site,
        site.name
    );
    ensure!(
        state.command == arguments.command || arguments.resume || arguments.from_start,
        "{} records an unfinished rollout of another command, {:?}; pass --resume to skip the \
         nodes that it patched, or --from-start to run the new command on every node",
        path.display(),
        state.command
    );
    let is_same_command =
        std::mem::replace(&mut state.command, arguments.command.clone()) == state.command;
    if arguments.from_start || arguments.resume {
        state.release = None;
    }
    for record in state.nodes.values_mut() {
        if arguments.from_start && record.stage == Stage::Patched {
            record.stage = Stage::Pending;
        }
        if arguments.from_start || !is_same_command {
            record.old_incarnation = None;
        }
    }
    let mut live_nodes = select_nodes(members);
    // The interim node of an upgrade stays in the member list for a moment after it has stopped.
    let recorded_nodes = (state.nodes.iter()).map(|(&id, record)| (id, record.address));
    let interim_nodes: Vec<_> = (live_nodes.iter().map(|node| (node.server_id, node.address)))
        .chain(recorded_nodes)
        .map(|(server_id, address)| (server_id.to_interim(), address.ip()))
        .collect();
    let is_interim = |server_id: ServerId, address: SocketAddr| {
        server_id.is_interim()
            && match site.connect(NodeAddress { server_id, address }) {
                Ok((_, status)) => is_taking_over(&status),
                Err(_) => interim_nodes.contains(&(Some(server_id), address.ip())),
            }
    };
    live_nodes.retain(|node| !is_interim(node.server_id, node.address));
    // A state file of release 0.1.0 may record an interim node.
    (state.nodes).retain(|&server_id, record| !is_interim(server_id, record.address));
    ensure!(
        arguments.in_place
            || usize::from(arguments.max_unavailable) < live_nodes.len().max(state.nodes.len()),
        "--max-unavailable is {}, but must be less than the number of nodes, {}",
        arguments.max_unavailable,
        live_nodes.len()
    );
    for node in live_nodes {
        let record = state.nodes.entry(node.server_id);
        record.or_insert(NodeRecord::new(node.address)).address = node.address;
    }
    let patched: Vec<_> = state.list_nodes_at(Stage::Patched).collect();
    if !patched.is_empty() {
        print_progress(format_args!(
            "resuming; already patched: {}",
            format_list(patched)
        ));
    }
    Ok(state)
}

/// The addresses in the configuration file whose node is down, and neither in `state` nor skipped.
fn find_absent_nodes(
    arguments: &Arguments,
    site: &Site,
    members: &[MemberStatus],
    state: &RolloutState,
    silent_ids: &BTreeSet<ServerId>,
) -> Result<Vec<SocketAddr>> {
    let mut absent = site.find_absent_nodes(members);
    absent.retain(|&address| state.nodes.values().all(|node| node.address != address));
    // The file has no server IDs, so each unknown ID can only stand for one of those addresses.
    let unknown_ids: BTreeSet<_> = (arguments.skip.iter())
        .filter(|server_id| !state.nodes.contains_key(server_id))
        .collect();
    ensure!(
        (unknown_ids.iter().filter(|id| !silent_ids.contains(id))).count() <= absent.len(),
        "--skip names node {}, but the nodes of this rollout are {}",
        format_list(&unknown_ids),
        format_list(state.nodes.keys())
    );
    if !absent.is_empty() && unknown_ids.len() >= absent.len() {
        print_progress(format_args!(
            "skipping node {}: no live node is at {}",
            format_list(unknown_ids),
            format_list(absent.drain(..))
        ));
    }
    Ok(absent)
}

/// A resumed rollout must not continue if a node that it has patched is down.
fn report_dead_patched_nodes(
    arguments: &Arguments,
    site: &Site,
    state: &RolloutState,
) -> Result<Option<Report>> {
    let (live_nodes, mut report) = (site.list_nodes()?, Report::default());
    for (&server_id, &NodeRecord { address, stage, .. }) in &state.nodes {
        let node = NodeAddress { server_id, address };
        if arguments.skip.contains(&server_id) {
            continue;
        } else if stage != Stage::Patched {
            report.remaining.push(server_id);
        } else if !live_nodes.contains(&node)
            && site.connect(node).is_err()
            && !has_stopped_gracefully(site, server_id, None)
        {
            report.absent.push(address);
            report.failures.push(format!(
                "patched node {server_id} is down, which suggests a bad release; start it, or skip it"
            ));
        }
    }
    Ok((!report.failures.is_empty()).then_some(report))
}
