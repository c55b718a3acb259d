//! `cluster up`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_cluster::{Cluster, ClusterDescription, ClusterOptions, SiteLayout};
use quic_handoff_config::SiteFiles;
use quic_handoff_gateway_tools::LocalConnector;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::gateway::Backends;
use crate::output::{print_progress, print_result};

/// More workers than this gain nothing at the load that one machine can generate.
const MAX_DEFAULT_WORKERS: usize = 8;

/// Marks a directory as a local cluster's, and is locked while that cluster runs.
const LOCK_FILE: &str = "cluster.lock";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start each node and router as a process on free loopback ports, write DIR/cluster.json once
    /// all are serving, and run until SIGTERM or SIGINT
    Up(UpArguments),
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// Receives credentials, configuration files, logs and cluster.json
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The number of nodes
    #[arg(long, value_name = "N")]
    nodes: usize,
    /// The number of routers
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    routers: u16,
    /// Worker threads of each node [default: an equal share of the cores, at most 8]
    #[arg(long, value_name = "W")]
    workers: Option<usize>,
    /// Worker threads of each router [default: an equal share of the cores, at most 8]
    #[arg(long, value_name = "W")]
    router_workers: Option<usize>,
    /// How late routers apply membership changes
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(0..=30_000))]
    routing_lag_ms: u64,
    /// Give every connection a standby, so that it survives the loss of its node
    #[arg(long)]
    replication: bool,
    /// The application that nodes run [default: the file name of --program, or else probe]
    #[arg(long, value_name = "NAME", requires_if("gateway", "backends"))]
    application: Option<String>,
    /// Run each node as `FILE node --config NODE_FILE`, for a program with its own application
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    #[command(flatten)]
    backends: Backends,
}

pub fn run_cluster(command: Command) -> Result<()> {
    let Command::Up(arguments) = command;
    let program = (arguments.program.as_deref().map(std::path::absolute)).transpose()?;
    let program_name = (program.as_ref()).and_then(|path| path.file_name()?.to_str());
    let application = (arguments.application).unwrap_or(program_name.unwrap_or("probe").into());
    arguments.backends.check_application(&application)?;
    let _lock = lock_directory(&arguments.directory)?;
    let description_path = arguments.directory.join(ClusterDescription::FILE_NAME);
    // A script must not mistake an earlier cluster's file for this one's.
    let _ = std::fs::remove_file(&description_path);

    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let member_count = arguments.nodes.saturating_add(arguments.routers.into());
    let default_workers = (core_count / member_count).clamp(1, MAX_DEFAULT_WORKERS);
    let mut layout = SiteLayout::generate(&ClusterOptions {
        router_count: arguments.routers.into(),
        workers: arguments.workers.unwrap_or(default_workers),
        router_workers: arguments.router_workers.unwrap_or(default_workers),
        routing_lag: Duration::from_millis(arguments.routing_lag_ms),
        application,
        has_replication: arguments.replication,
        ..ClusterOptions::new(
            std::env::current_exe()?,
            &arguments.directory,
            arguments.nodes,
        )
    })?;
    let mut connector = Some(arguments.backends.list_addresses())
        .filter(|addresses| !addresses.is_empty())
        .map(|addresses| {
            let create_settings = |address| arguments.backends.create_settings(address);
            LocalConnector::start_with(&mut layout, &addresses, 1, create_settings)
        })
        .transpose()?;
    let mut cluster = Cluster::prepare(layout)?;
    if let Some(program) = &program {
        (cluster.nodes.iter_mut()).for_each(|node| node.binary = program.clone());
    }
    cluster.start_members()?;
    cluster.wait_until_serving()?;

    // Until here a signal ends this process at once, and the kernel ends its children.
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM])?;
    cluster.describe().save(&description_path)?;
    print_result(format_args!(
        "{} nodes are serving {}; see {}",
        arguments.nodes,
        cluster.service_address(),
        description_path.display()
    ))?;
    let mut running_members: Vec<_> = cluster.iter_members().collect();
    running_members.extend(connector.as_mut().map(|connector| &mut connector.member));
    for _ in signals.forever().take_while(|&signal| signal == SIGCHLD) {
        running_members.retain_mut(|member| {
            let exit_status = member.poll_exit();
            if let Some(status) = exit_status {
                print_progress(format_args!("{} ended with {status}", member.name()));
            }
            exit_status.is_none()
        });
    }
    Ok(())
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock_path = directory.join(LOCK_FILE);
    if !lock_path.exists() {
        SiteFiles::check_no_credentials(directory)?;
    }
    let lock = std::fs::create_dir_all(directory)
        .and_then(|()| File::create(&lock_path))
        .with_context(|| format!("cannot create {}", lock_path.display()))?;
    lock.try_lock().ok().with_context(|| {
        format!(
            "another cluster is running in {}; stop it, or name another --dir",
            directory.display()
        )
    })?;
    Ok(lock)
}
