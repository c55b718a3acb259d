//! `upgrade`: replaces a running process with this program, in place.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::DrainProgress;
use quic_handoff_config::{AnyConfig, RouterConfig, RoutingKeyrings};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::connector::{ConnectorRequest, call_connector};
use quic_handoff_router::RunningRouter;
use rustix::process::{Pid, Signal, kill_process};

use crate::drain::{EXIT_LOST, describe_drain};
use crate::output::{print_progress, print_result};
use crate::site::NodeSelection;

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of the process on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only reload a node or a router that already runs this program and can apply its file
    #[arg(long)]
    if_needed: bool,
}

pub fn run_upgrade(arguments: &Arguments) -> Result<ExitCode> {
    let path = &arguments.config;
    match AnyConfig::load(path)? {
        AnyConfig::Connector => {
            let config = ConnectorConfig::load(path)?;
            replace_process("connector", &["--inherit-log"], path, |pid| {
                call_connector(&config, ConnectorRequest::GetStatus)
                    .is_ok_and(|status| status.pid == pid)
            })?
        }
        AnyConfig::Node(_) => return upgrade_node(arguments),
        AnyConfig::Router(config) => upgrade_router(arguments, &config)?,
        AnyConfig::Admin(_) => bail!(
            "{} is an administrator's file; `rollout --in-place` upgrades a whole site",
            path.display()
        ),
    }
    Ok(ExitCode::SUCCESS)
}

fn upgrade_router(arguments: &Arguments, config: &RouterConfig) -> Result<()> {
    RoutingKeyrings::load(&config.keyring)?;
    let (reloaded_pid, note) = match RunningRouter::find(config) {
        _ if !arguments.if_needed => (None, ""),
        Ok(router) if router.is_current => (Some(router.pid), ""),
        Ok(_) => (None, ""),
        // systemd sets it for the reload of a router that cannot hand over.
        Err(error) => (
            Some(
                std::env::var("MAINPID")
                    .ok()
                    .and_then(|pid| pid.parse().ok())
                    .ok_or(error)?,
            ),
            "; its release needs a restart for an upgrade",
        ),
    };
    if let Some(pid) = reloaded_pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) {
        kill_process(pid, Signal::HUP)?;
        return print_result(format_args!("the router has reloaded{note}"));
    }
    replace_process("router", &[], &arguments.config, |pid| {
        RunningRouter::find(config).is_ok_and(|router| router.pid == pid)
    })
}

fn upgrade_node(arguments: &Arguments) -> Result<ExitCode> {
    let config = arguments.config.clone();
    let selection = NodeSelection { config, node: None };
    let (mut client, status) = selection.connect()?;
    let own_program = quic_handoff_io::read_program_id();
    if arguments.if_needed
        && (status.process.as_ref()).is_none_or(|it| it.program_id == own_program)
    {
        match client.reload_config() {
            Ok(_) if status.process.is_none() => {
                print_result("the node has reloaded; its release needs a restart for an upgrade")?;
                return Ok(ExitCode::SUCCESS);
            }
            Ok(_) => return print_result("the node has reloaded").map(|()| ExitCode::SUCCESS),
            Err(error) if status.process.is_none() => return Err(error.into()),
            // The new process reports the error again, unless the change only needs a restart.
            Err(error) => print_progress(format_args!("the node cannot reload: {error}")),
        }
    }
    let get_process = || selection.connect().ok()?.1.process;
    replace_process("node", &[], &arguments.config, |pid| {
        get_process().is_some_and(|process| process.pid == pid && !process.is_taking_over)
    })?;
    let drains = get_process().unwrap_or_default().takeover_drains;
    for drain in &drains {
        print_progress(describe_drain(drain));
    }
    let has_losses = drains.iter().any(DrainProgress::has_losses);
    Ok(ExitCode::from(if has_losses { EXIT_LOST } else { 0 }))
}

/// Starts `role --take-over` in the background, and waits until `is_serving` accepts its ID.
fn replace_process(
    role: &str,
    options: &[&str],
    config_path: &Path,
    is_serving: impl Fn(u32) -> bool,
) -> Result<()> {
    let mut child = Command::new(std::env::current_exe()?)
        .args([role, "--take-over", "--config"])
        .arg(config_path)
        .args(options)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot start the new {role}"))?;
    let (pid, deadline) = (child.id(), Instant::now() + TIMEOUT);
    loop {
        std::thread::sleep(POLL_INTERVAL);
        if is_serving(pid) {
            return print_result(format_args!("the {role} now runs as process {pid}"));
        }
        if let Some(status) = child.try_wait()? {
            bail!("the new {role} did not take over: it ended with {status}");
        }
        // It may hold the connections by now, so it is not killed.
        ensure!(
            Instant::now() < deadline,
            "process {pid} does not serve after {TIMEOUT:?}"
        );
    }
}
