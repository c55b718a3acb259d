//! `demo`.

use std::io::{IsTerminal, Write};
use std::mem::{Discriminant, discriminant};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_bench::{FULL_CONNECTION_COUNT, Scenario, Stage, run_scenario};
use quic_handoff_load::{Workload, count_cores};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tempfile::TempDir;

use super::browser_demo::run_browser_demo;
use super::cpu_share::measure_cpu_share;
use super::gateway_demo::run_gateway_demo;
use crate::output::{print_json, print_progress, print_result};

/// How often a stage's count is repeated when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(2);
/// From this share of its cores' time, the demo counts the machine as its own.
const MIN_EXCLUSIVE_CPU_SHARE: f64 = 0.97;

#[derive(clap::Args)]
pub struct Arguments {
    /// What the nodes serve. With `gateway`, players use a Python game server behind them. With
    /// `rooms`, they talk in rooms that move whole
    #[arg(long, value_name = "NAME", default_value = "probe", value_parser = ["probe", "gateway", "rooms"])]
    application: String,
    /// Serve a page on which you drain nodes, and watch a browser's WebTransport connection move
    #[arg(long, conflicts_with_all = ["application", "connections", "json"])]
    browser: bool,
    /// Turn replication on, and kill the loaded node with SIGKILL, without a drain
    #[arg(long, conflicts_with = "browser")]
    crash: bool,
    /// Connections on each node [default: 15000, or as many as this machine can carry]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=50_000))]
    connections: Option<u32>,
    /// The nodes that take over the drained node's connections
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=15))]
    peers: u8,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run_demo(arguments: &Arguments) -> Result<()> {
    let directory = TempDir::with_prefix("quic-handoff-demo-")
        .context("cannot create a temporary directory")?;
    remove_directory_on_signal(directory.path().to_owned())?;
    if arguments.browser {
        return run_browser_demo(directory.path(), usize::from(arguments.peers) + 1);
    }
    if arguments.application == "gateway" {
        anyhow::ensure!(
            !arguments.crash,
            "--crash needs --application probe or rooms, not gateway"
        );
        return run_gateway_demo(
            directory.path(),
            arguments.connections,
            arguments.peers,
            arguments.json,
        );
    }

    let scenario = plan_scenario(arguments)?;
    let mut display = StageDisplay::default();
    let result = run_scenario(&scenario, directory.path(), &mut |stage| {
        display.show_stage(stage)
    });
    display.end_line();
    let report = result?;
    if arguments.json {
        print_json(&report)?;
    } else {
        print_result(format_args!("\n{report}"))?;
    }
    report.check_delivery()?;
    report.check_timing()?;
    print_progress("Passed: no connection lost, and every byte right.");
    Ok(())
}

fn plan_scenario(arguments: &Arguments) -> Result<Scenario> {
    let binary = std::env::current_exe()?;
    let mut scenario = match arguments.connections {
        Some(count) => Scenario::size_for_connections(binary, count as usize),
        None => Scenario::size_for_machine(binary),
    };
    configure_scenario(&mut scenario, arguments, count_cores())?;
    let cpu_share = (arguments.connections.is_none())
        .then(|| measure_cpu_share(count_cores()))
        .filter(|share| *share < MIN_EXCLUSIVE_CPU_SHARE);
    if let Some(cpu_share) = cpu_share {
        scenario.adapt_to_cpu_share(cpu_share);
    }
    let (count, node_count) = (scenario.connection_count, scenario.peer_count + 1);
    let lag = scenario.site.routing_lag;
    print_progress(match arguments.crash {
        true => format!(
            "Killing node 1 of {node_count} under {count} replicated connections, with {lag:?} of routing lag."
        ),
        false => format!(
            "Draining {count} live connections from node 1 of {node_count}, with {lag:?} of routing lag, then killing it."
        ),
    });
    if arguments.connections.is_none() && scenario.connection_count < FULL_CONNECTION_COUNT {
        let shortage = cpu_share.map(|share| {
            let percent = 100.0 * (1.0 - share);
            format!(", of whose time a quota, the host or other programs take {percent:.0}%")
        });
        print_progress(format_args!(
            "Scaled down from {FULL_CONNECTION_COUNT} connections, because clients and servers share {} cores here{}.",
            count_cores(),
            shortage.unwrap_or_default()
        ));
    }
    if cfg!(debug_assertions) {
        print_progress("This is a debug build, which may not keep up. Build with --release.");
    }
    Ok(scenario)
}

/// Applies `arguments` to `scenario`, and then divides `core_count` cores, whose shares depend on them.
fn configure_scenario(
    scenario: &mut Scenario,
    arguments: &Arguments,
    core_count: usize,
) -> Result<()> {
    if arguments.application == "rooms" {
        scenario.workload = Workload::load_by_name("rooms")?;
    }
    scenario.peer_count = arguments.peers.into();
    scenario.crashed_node = arguments.crash.then_some(0);
    scenario.site.has_replication = arguments.crash;
    scenario.dedicate_cores(core_count);
    Ok(())
}

/// The kernel ends the child processes when this one exits.
fn remove_directory_on_signal(directory: PathBuf) -> Result<()> {
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            let _ = std::fs::remove_dir_all(directory);
            let _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(())
}

/// Shows each stage on a line of its own, which a terminal updates in place.
#[derive(Default)]
struct StageDisplay {
    latest: Option<(Discriminant<Stage>, Instant)>,
}

impl StageDisplay {
    fn show_stage(&mut self, stage: Stage) {
        let age = (self.latest)
            .filter(|(kind, _)| *kind == discriminant(&stage))
            .map(|(_, time)| time.elapsed());
        if std::io::stderr().is_terminal() {
            if age.is_none() {
                self.end_line();
            }
            let _ = write!(std::io::stderr(), "\r  {stage}\x1b[K");
        } else if age.is_none_or(|age| age >= LOG_INTERVAL) {
            print_progress(format_args!("  {stage}"));
        } else {
            return;
        }
        self.latest = Some((discriminant(&stage), Instant::now()));
    }

    fn end_line(&mut self) {
        if self.latest.take().is_some() && std::io::stderr().is_terminal() {
            print_progress("");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crash_gives_each_worker_of_the_source_its_own_successor() {
        let arguments = Arguments {
            application: "probe".into(),
            browser: false,
            crash: true,
            connections: None,
            peers: 3,
            json: false,
        };
        let mut scenario = Scenario::size_for_connections("unused", FULL_CONNECTION_COUNT);
        // Only threads that outnumber the cores get shares of them.
        scenario.generator_threads = 100;
        configure_scenario(&mut scenario, &arguments, 32).unwrap();
        let site = scenario.site;
        assert_eq!((site.workers, site.peer_workers), (6, Some(2)));
    }
}
