//! The drain benchmark, and the scenario that it shares with the `demo` command.

mod command;
mod comparison;
mod cores;
mod crash;
mod delay_line;
mod failover;
mod fault;
mod gateway;
mod hard_cases;
mod links;
mod measurements;
mod paths;
mod peak;
mod plot;
mod quinn_server;
mod results;
mod scale;
mod scenario;
mod server;
mod site;
mod softirq;
mod threads;
mod upgrade;
mod utilization;

use anyhow::{Context, Result};
use tempfile::TempDir;

pub use command::{Arguments, run_bench};
pub use delay_line::{DelayLine, ROUTING_TABLE};
pub use failover::FailoverReport;
pub use fault::Fault;
pub use quinn_server::{QuinnServerArguments, start_quinn_server};
pub use scenario::{
    FULL_CONNECTION_COUNT, Scenario, ScenarioReport, Stage, run_scenario, run_scenario_on,
};
pub use site::SiteOptions;
pub use threads::Role;
pub use utilization::{ThreadUtilization, Utilization};

/// A temporary directory for one run's credentials, configuration files and logs.
fn create_directory() -> Result<TempDir> {
    TempDir::with_prefix("quic-handoff-bench-").context("cannot create a temporary directory")
}
