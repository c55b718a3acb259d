//! `upgrade`: replaces a running process with this program, in place.

use std::ffi::OsString;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::ProcessStatus;
use quic_handoff_config::{AnyConfig, RouterConfig, RoutingKeyrings};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::connector::{ConnectorRequest, call_connector};
use quic_handoff_io::{WatchedProcess, is_supervised};
use quic_handoff_router::RunningRouter;
use rustix::process::{Pid, Signal, kill_process};

use crate::drain::EXIT_LOST;
use crate::logging::read_log_options;
use crate::output::{print_outcome, print_progress};
use crate::site::NodeSelection;
use crate::supervision::{read_main_pid, spawn_orphan, spawn_watcher};

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the command waits for the watcher to name the unit's main process.
const WATCHER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 done, 1 error, 2 usage, 6 connections were or may have been lost."
)]
pub struct Arguments {
    /// The configuration file of the process on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only reload a node or a router that already runs this program and can apply its file
    #[arg(long)]
    if_needed: bool,
}

/// The new process has ended instead of taking over.
#[derive(Debug)]
struct EarlyExit {
    role: &'static str,
    /// Unknown if systemd has collected it.
    status: Option<ExitStatus>,
}

impl std::fmt::Display for EarlyExit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the new {} did not take over: it ended",
            self.role
        )?;
        (self.status).map_or(Ok(()), |status| write!(formatter, " with {status}"))
    }
}

impl std::error::Error for EarlyExit {}

pub fn run_upgrade(arguments: &Arguments) -> Result<ExitCode> {
    let path = &arguments.config;
    match AnyConfig::load(path)? {
        AnyConfig::Connector => {
            let config = ConnectorConfig::load(path)?;
            let get_pid = || call_connector(&config, ConnectorRequest::GetStatus).map(|it| it.pid);
            replace_process("connector", &["--inherit-log"], path, get_pid()?, |pid| {
                (get_pid().ok()? == pid).then_some(())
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
    let router = RunningRouter::find(config).context("site.address must stay in an upgrade")?;
    router.check_keyring()?;
    let (old_pid, is_current) = (router.pid, router.is_current);
    // The router serves one such connection at a time.
    drop(router);
    if arguments.if_needed && is_current {
        return reload_router(old_pid);
    }
    replace_process("router", &[], &arguments.config, old_pid, |pid| {
        (RunningRouter::find(config).ok()?.pid == pid).then_some(())
    })
}

fn reload_router(pid: u32) -> Result<()> {
    let process = i32::try_from(pid).ok().and_then(Pid::from_raw);
    let process = process.with_context(|| format!("{pid} is not a process ID"))?;
    kill_process(process, Signal::HUP)?;
    print_outcome("the router has reloaded");
    Ok(())
}

fn upgrade_node(arguments: &Arguments) -> Result<ExitCode> {
    let config = arguments.config.clone();
    let selection = NodeSelection { config, node: None };
    let (mut client, status) = selection.connect()?;
    let old_process = status
        .process
        .context("the node's release cannot hand over in place; drain and restart it")?;
    if arguments.if_needed && old_process.program_id == quic_handoff_io::read_program_id() {
        match client.reload_config() {
            Ok(_) => {
                print_outcome("the node has reloaded");
                return Ok(ExitCode::SUCCESS);
            }
            // The new process reports the error again, unless the change only needs a restart.
            Err(error) => print_progress(format_args!("the node cannot reload: {error}")),
        }
    }
    let result = replace_process("node", &[], &arguments.config, old_process.pid, |pid| {
        let process = selection.connect().ok()?.1.process;
        process.filter(|process| process.pid == pid && !process.is_taking_over)
    });
    match result {
        Ok(process) => report_takeover(&process),
        Err(error) => match error.downcast_ref().and_then(|it: &EarlyExit| it.status) {
            Some(status) if may_have_lost_connections(status) => {
                print_progress(format_args!(
                    "error: {error}; the connections that it held are lost"
                ));
                Ok(ExitCode::from(EXIT_LOST))
            }
            _ => Err(error),
        },
    }
}

/// Status 1 is that of an upgrade that was undone without a loss. A signal that a node handles ends
/// the process only before its start.
fn may_have_lost_connections(status: ExitStatus) -> bool {
    let handled_signals = [Signal::TERM, Signal::INT, Signal::HUP].map(|it| Some(it.as_raw()));
    !matches!(status.code(), Some(0 | 1)) && !handled_signals.contains(&status.signal())
}

fn report_takeover(process: &ProcessStatus) -> Result<ExitCode> {
    for drain in &process.takeover_drains {
        print_progress(drain);
    }
    for problem in (process.takeover_losses.iter()).chain(&process.takeover_failure) {
        print_progress(format_args!("error: {problem}"));
    }
    Ok(match process.has_takeover_losses() {
        true => ExitCode::from(EXIT_LOST),
        false if process.takeover_failure.is_some() => ExitCode::FAILURE,
        false => ExitCode::SUCCESS,
    })
}

/// The process that takes over.
enum NewProcess {
    Child(Child),
    Orphan(WatchedProcess),
}

impl NewProcess {
    fn spawn(arguments: &[OsString]) -> Result<Self> {
        if is_supervised() {
            return spawn_orphan(arguments).map(Self::Orphan);
        }
        let child = Command::new(std::env::current_exe()?)
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self::Child(child))
    }

    fn get_pid(&self) -> u32 {
        match self {
            Self::Child(child) => child.id(),
            Self::Orphan(process) => process.pid,
        }
    }

    /// Fails with [`EarlyExit`] if the process has ended.
    fn check_running(&mut self, role: &'static str) -> Result<()> {
        let (has_ended, status) = match self {
            Self::Child(child) => child.try_wait().map(|it| (it.is_some(), it))?,
            Self::Orphan(process) => (process.wait_for_exit(Duration::ZERO), None),
        };
        ensure!(!has_ended, EarlyExit { role, status });
        Ok(())
    }
}

/// Starts `role --take-over` in the background with the log options of process `old_pid`, and waits
/// until `poll_serving` returns a value for its ID.
fn replace_process<T>(
    role: &'static str,
    options: &[&str],
    config_path: &Path,
    old_pid: u32,
    poll_serving: impl Fn(u32) -> Option<T>,
) -> Result<T> {
    let mut arguments = Vec::from([role, "--take-over", "--config"].map(OsString::from));
    arguments.push(config_path.into());
    arguments.extend(options.iter().map(OsString::from));
    arguments.extend(read_log_options(old_pid));
    let mut process =
        NewProcess::spawn(&arguments).with_context(|| format!("cannot start the new {role}"))?;
    let (pid, deadline) = (process.get_pid(), Instant::now() + TIMEOUT);
    let main_pid = read_main_pid().filter(|_| is_supervised());
    let watcher = (main_pid.map(|main_pid| spawn_watcher(main_pid, pid))).transpose()?;
    let result = loop {
        std::thread::sleep(POLL_INTERVAL);
        if let Some(value) = poll_serving(pid) {
            break Ok(value);
        }
        if let Err(error) = process.check_running(role) {
            break Err(error);
        }
        // It may hold the connections by now, so it is not killed.
        ensure!(
            Instant::now() < deadline,
            "process {pid} does not serve after {TIMEOUT:?}"
        );
    };
    if let Some(watcher) = watcher {
        watcher.wait_for_exit(WATCHER_TIMEOUT);
    }
    let value = result?;
    print_outcome(format_args!("the {role} now runs as process {pid}"));
    Ok(value)
}
