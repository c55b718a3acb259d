//! The commands that no server needs. A build without the feature `tools` omits them.

mod browser_demo;
mod cluster;
mod cpu_share;
mod demo;
mod gateway_demo;

use std::process::ExitCode;

use anyhow::Result;

use crate::logging;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drain a loaded node of a local site, kill it, and verify every byte
    Demo(demo::Arguments),
    /// Run a site on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Forward a local TCP and UDP port to a gateway's backend, over QUIC
    Forward(quic_handoff_gateway_tools::ForwardArguments),
    /// Send probe traffic, verify every byte, and report the stall
    Load(quic_handoff_load::Arguments),
    /// Measure drains and steady-state cost, beside a quinn server
    Bench(quic_handoff_bench::Arguments),
    /// Inject faults into a local site under load, and check every guarantee
    Chaos(quic_handoff_chaos::Arguments),
    /// Simulate a site under faults in virtual time, and check every guarantee
    Simulate(quic_handoff_simulator::Arguments),
    /// Check a recorded history against the delivery and ownership guarantees
    Check(quic_handoff_checker::Arguments),
}

pub fn run_tool(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run_demo(&arguments)?,
        Command::Cluster(command) => cluster::run_cluster(command)?,
        Command::Forward(arguments) => quic_handoff_gateway_tools::run_forward(&arguments)?,
        Command::Load(arguments) => quic_handoff_load::run_load(arguments)?,
        Command::Bench(arguments) => quic_handoff_bench::run_bench(arguments)?,
        Command::Chaos(arguments) => return quic_handoff_chaos::run_chaos(arguments),
        Command::Simulate(arguments) => {
            logging::install_subscriber_on_request()?;
            return quic_handoff_simulator::run_simulate(&arguments);
        }
        Command::Check(arguments) => return quic_handoff_checker::run_check(arguments),
    }
    Ok(ExitCode::SUCCESS)
}
