//! The `chaos` command.

use std::fs;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use quic_handoff_config::SiteFiles;
use quic_handoff_history::{print_progress, print_result, write_result};

use crate::campaign::{Campaign, RESULT_FILE_NAME};
use crate::network::start_loopback;
use crate::plan::Plan;
use crate::scenarios::{Load, SCENARIOS, Scenario, find_scenario};
use crate::site::generate_layout;
use crate::topology::{Machine, Topology};
use crate::trial::{get_history_directory, record_trial, run_local_trial};

/// Drains nodes under load while it injects faults, and checks the promises P1 to P6.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    campaign: CampaignArguments,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// List the scenarios
    List,
    /// Generate the credentials that the machines of `chaos machine` share
    Credentials {
        /// The directory to create
        directory: PathBuf,
    },
    /// Run this machine's part of a trial on separate machines, and record its histories
    Machine(MachineArguments),
    /// Run one trial inside a new network namespace
    #[command(hide = true)]
    Trial(TrialArguments),
}

#[derive(Debug, clap::Args)]
struct CampaignArguments {
    /// The scenarios to run [default: all that this build supports]
    #[arg(long = "scenario", value_name = "NAME", value_delimiter = ',', value_parser = find_scenario)]
    scenarios: Vec<&'static Scenario>,
    /// The number of trials, shared by the scenarios [default: each variant of each scenario once]
    #[arg(long)]
    trials: Option<NonZeroUsize>,
    /// The seed of each scenario's first trial. Later trials count up from it
    #[arg(long, default_value_t = 0)]
    seed: u32,
    #[command(flatten)]
    load: Load,
    /// Trials that run at once. Each needs about 2 cores at the default size
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
    /// Where trials record [default: a temporary directory]. Failed trials are kept
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Keep the histories of trials that pass, too
    #[arg(long)]
    keep: bool,
    /// Print the summary as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
struct TrialArguments {
    /// The scenario to run
    #[arg(long, value_name = "NAME", value_parser = find_scenario)]
    scenario: &'static Scenario,
    /// Selects the variant, the timing of the faults, and the clients' schedule
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    load: Load,
    /// Receives the configuration, the logs and the histories
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(Debug, clap::Args)]
struct MachineArguments {
    #[command(flatten)]
    trial: TrialArguments,
    /// The machines' addresses: 4 for nodes, then 1 for the routers, then at least 1 for clients
    #[arg(long, required = true, value_name = "IP", value_delimiter = ',')]
    machines: Vec<Ipv4Addr>,
    /// This machine's address
    #[arg(long, value_name = "IP")]
    address: Ipv4Addr,
    /// The interface that has this address. Its root qdisc may be replaced during the trial
    #[arg(long)]
    interface: String,
    /// When all machines start the trial, in seconds since the Unix epoch
    #[arg(long)]
    start_at: u32,
    /// The largest difference between two machines' clocks, such as 500us
    #[arg(long, value_parser = humantime::parse_duration)]
    clock_uncertainty: Duration,
    /// This machine's copy of the directory from `chaos credentials`
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,
}

/// Runs the command. The exit code is 0 only if every trial passes.
pub fn run_chaos(arguments: Arguments) -> Result<ExitCode> {
    match arguments.command {
        None => return run_campaign(arguments.campaign),
        Some(Command::Machine(arguments)) => return run_machine(arguments),
        Some(Command::List) => SCENARIOS.iter().try_for_each(print_scenario)?,
        Some(Command::Credentials { directory }) => {
            SiteFiles::check_no_credentials(&directory)?;
            let plan = SCENARIOS[0].create_plan(0, arguments.campaign.load);
            generate_layout(&plan, &Topology::create_loopback(), &directory)?;
        }
        Some(Command::Trial(arguments)) => {
            start_loopback()?;
            let result = run_local_trial(&arguments.create_plan()?, &arguments.directory)?;
            fs::write(
                arguments.directory.join(RESULT_FILE_NAME),
                serde_json::to_vec(&result)?,
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl TrialArguments {
    fn create_plan(&self) -> Result<Plan> {
        require_support(self.scenario)?;
        Ok(self.scenario.create_plan(self.seed, self.load))
    }
}

fn require_support(scenario: &Scenario) -> Result<()> {
    ensure!(
        scenario.is_supported(),
        "the scenario {} needs failpoints: build with `cargo build --release --features failpoints`",
        scenario.name
    );
    Ok(())
}

fn print_scenario(scenario: &Scenario) -> Result<()> {
    let note = if scenario.is_supported() {
        ""
    } else {
        " [needs --features failpoints]"
    };
    let Scenario {
        name,
        variant_count,
        description,
        ..
    } = scenario;
    print_result(format_args!(
        "{name:28} {variant_count:3}  {description}{note}"
    ))?;
    Ok(())
}

fn run_campaign(arguments: CampaignArguments) -> Result<ExitCode> {
    let mut scenarios = arguments.scenarios;
    scenarios.iter().copied().try_for_each(require_support)?;
    if scenarios.is_empty() {
        scenarios.extend(SCENARIOS.iter().filter(|scenario| scenario.is_supported()));
    }
    let directory = match &arguments.directory {
        Some(directory) => std::path::absolute(directory)?,
        None => tempfile::Builder::new()
            .prefix("quic-handoff-chaos-")
            .tempdir()?
            .keep(),
    };
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let campaign = Campaign {
        trials: list_trials(&scenarios, arguments.seed.into(), arguments.trials),
        load: arguments.load,
        job_count: arguments.jobs.get(),
        directory: &directory,
        keeps_passed_trials: arguments.keep,
    };
    let summary = campaign.run();
    if arguments.directory.is_none() {
        // Fails, as intended, if a trial was kept.
        fs::remove_dir(&directory).ok();
    }
    if arguments.json {
        print_result(serde_json::to_string(&summary)?)?;
    } else {
        write_result(&summary.report)?;
        let (trial_count, drain_count) = (summary.trial_count, summary.drain_count);
        print_result(format_args!(
            "{trial_count} trials with {drain_count} drains, {} failed",
            summary.failed_trials.len()
        ))?;
        for directory in &summary.failed_trials {
            print_result(format_args!("  {directory}"))?;
        }
    }
    Ok(ExitCode::from(u8::from(!summary.failed_trials.is_empty())))
}

/// Interleaves the scenarios, so that a short campaign has each of them.
fn list_trials(
    scenarios: &[&'static Scenario],
    first_seed: u64,
    trial_count: Option<NonZeroUsize>,
) -> Vec<(&'static Scenario, u64)> {
    let max_variant_count = scenarios
        .iter()
        .map(|scenario| scenario.variant_count)
        .max();
    let list_pass = |pass: u64| {
        (0..max_variant_count.unwrap_or(0)).flat_map(move |variant| {
            let remaining = scenarios
                .iter()
                .filter(move |scenario| variant < scenario.variant_count);
            remaining.map(move |&scenario| {
                (
                    scenario,
                    first_seed + pass * scenario.variant_count + variant,
                )
            })
        })
    };
    match trial_count {
        Some(count) => (0..).flat_map(list_pass).take(count.get()).collect(),
        None => list_pass(0).collect(),
    }
}

fn run_machine(arguments: MachineArguments) -> Result<ExitCode> {
    let machine = Machine {
        ip: arguments.address,
        start_time: SystemTime::UNIX_EPOCH + Duration::from_secs(arguments.start_at.into()),
        clock_uncertainty: arguments.clock_uncertainty,
        credentials: arguments.credentials,
    };
    ensure!(
        machine.start_time > SystemTime::now(),
        "--start-at {} has passed",
        arguments.start_at
    );
    let topology =
        Topology::create_distributed(&arguments.machines, &arguments.interface, machine)?;
    let directory = std::path::absolute(&arguments.trial.directory)?;
    let plan = arguments.trial.create_plan()?;
    ensure!(
        !plan.uses_gateway && !plan.uses_replication,
        "--gateway, --replication and the scenarios that imply them run on one machine only; use `quic-handoff chaos`"
    );
    let problems = record_trial(&plan, &topology, &directory)?.problems;
    problems
        .iter()
        .for_each(|problem| print_progress(format_args!("error: {problem}")));
    print_result(format_args!(
        "Copy {} from each machine to one, and pass the copies to `quic-handoff check`.",
        get_history_directory(&directory).display()
    ))?;
    Ok(ExitCode::from(u8::from(!problems.is_empty())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn campaign_covers_each_variant_and_repeats_no_seed() {
        let scenarios: Vec<&Scenario> = SCENARIOS.iter().collect();
        let variant_count: u64 = scenarios
            .iter()
            .map(|scenario| scenario.variant_count)
            .sum();
        assert_eq!(list_trials(&scenarios, 7, None).len() as u64, variant_count);
        let trials = list_trials(&scenarios, 7, NonZeroUsize::new(500));
        let names: std::collections::BTreeSet<_> = trials
            .iter()
            .map(|(scenario, seed)| (scenario.name, seed))
            .collect();
        assert_eq!(names.len(), 500);
    }
}
