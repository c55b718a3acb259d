//! The `simulate` command.

use std::num::NonZeroUsize;
use std::panic;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_checker::Report;
use quic_handoff_history::{print_progress, print_result, write_result};

use crate::{Coverage, Outcome, Scenario, generate_scenario, run_scenario};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The arguments of `simulate`.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Replay this seed, and print its scenario and its event log
    #[arg(long, conflicts_with_all = ["seeds", "first_seed", "threads"])]
    seed: Option<u64>,
    /// With --seed, also log every packet between a client and a node
    #[arg(long, requires = "seed")]
    packets: bool,
    /// What the nodes run. With `gateway`, the probe application is a backend behind a connector. `matches`
    /// is `rooms` with large states, timers and distant peers
    #[arg(long, value_name = "NAME", default_value = "probe", value_parser = ["probe", "gateway", "rooms", "matches"])]
    application: String,
    /// Give every connection a standby. No single failure may then lose one
    #[arg(long)]
    replication: bool,
    /// The number of consecutive seeds to run
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of those seeds
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of threads [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

impl Arguments {
    fn create_scenario(&self, seed: u64) -> Scenario {
        let mut scenario = Scenario {
            logs_packets: self.packets,
            ..generate_scenario(seed)
        };
        match self.application.as_str() {
            "gateway" => scenario.enable_gateway(),
            "rooms" => scenario.enable_rooms(),
            "matches" => scenario.enable_matches(),
            _ => {}
        }
        if self.replication {
            scenario.enable_replication();
        }
        scenario
    }
}

/// Runs the seeds. The exit code is a failure if any of them violates a promise or an invariant.
pub fn run_simulate(arguments: &Arguments) -> Result<ExitCode> {
    let is_passed = match arguments.seed {
        Some(seed) => replay_scenario(&arguments.create_scenario(seed))?,
        None => run_seeds(arguments)?,
    };
    Ok(if is_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn replay_scenario(scenario: &Scenario) -> Result<bool> {
    let seed = scenario.seed;
    print_result(format_args!(
        "seed {seed}: {} nodes of {} workers, {} routers, {:?} ingress, {:?} routing lag, {} clients",
        scenario.node_count,
        scenario.worker_count,
        scenario.router_count,
        scenario.ingress,
        scenario.routing_lag,
        scenario.client_count
    ))?;
    for (trigger, action) in &scenario.actions {
        print_result(format_args!("  {trigger:?}: {action:?}"))?;
    }
    let outcome = run_scenario(scenario);
    write_result(&outcome.log)?;
    let profiles = scenario.workload.plan_clients(scenario.client_count, seed);
    for (index, client) in outcome.clients.iter().enumerate() {
        let class = profiles
            .get(index)
            .map_or("late", |profile| &profile.class.name);
        let stall = client.stall.unwrap_or_default();
        print_result(format_args!(
            "client {index} ({class}): {:?}, owners {:?}, stall {stall:?}",
            client.outcome, client.owners
        ))?;
    }
    write_result(&outcome)?;
    Ok(outcome.is_passed())
}

fn run_seeds(arguments: &Arguments) -> Result<bool> {
    let Arguments {
        seeds: seed_count,
        first_seed,
        ..
    } = *arguments;
    first_seed.checked_add(seed_count - 1).with_context(|| {
        format!("--first-seed {first_seed} plus --seeds {seed_count} exceeds 64 bits")
    })?;
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = arguments
        .threads
        .map_or(core_count, |count| count.get().min(core_count));
    let next_index = AtomicU64::new(0);
    let (sender, receiver) = mpsc::channel();
    thread::scope(|scope| {
        for _ in 0..thread_count {
            let (sender, next_index) = (sender.clone(), &next_index);
            scope.spawn(move || {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for seed in indexes
                    .take_while(|&index| index < seed_count)
                    .map(|index| first_seed + index)
                {
                    let outcome =
                        panic::catch_unwind(|| run_scenario(&arguments.create_scenario(seed))).ok();
                    if sender.send((seed, outcome)).is_err() {
                        break;
                    }
                }
            });
        }
        drop(sender);
        report_outcomes(receiver, seed_count)
    })
}

/// Prints each failure as it arrives, and then the coverage and the verdicts. `None` is a panic.
fn report_outcomes(
    outcomes: mpsc::Receiver<(u64, Option<Outcome>)>,
    seed_count: u64,
) -> Result<bool> {
    let start = Instant::now();
    let mut next_progress = start + PROGRESS_INTERVAL;
    let mut total = Report::default();
    let mut coverage = Coverage::default();
    let mut failure_count = 0;
    for (index, (seed, outcome)) in outcomes.into_iter().enumerate() {
        let failure = outcome
            .as_ref()
            .map_or(Some("panicked".into()), describe_failure);
        if let Some(description) = failure {
            failure_count += 1;
            print_result(format_args!("seed {seed}: {description}"))?;
        }
        if let Some(outcome) = outcome {
            coverage.add_outcome(&outcome);
            total.merge(outcome.report);
        }
        if Instant::now() >= next_progress {
            next_progress += PROGRESS_INTERVAL;
            print_progress(format_args!(
                "{} of {seed_count} seeds, {failure_count} failed",
                index + 1
            ));
        }
    }
    write_result(format_args!(
        "Faults injected at each protocol step:\n{coverage}\n{total}"
    ))?;
    print_result(format_args!(
        "{seed_count} seeds in {:.1?}, {failure_count} failed",
        start.elapsed()
    ))?;
    if failure_count > 0 {
        print_result(format_args!(
            "Replay a failure with `quic-handoff simulate --seed SEED` and the same --application and --replication."
        ))?;
    }
    Ok(failure_count == 0)
}

fn describe_failure(outcome: &Outcome) -> Option<String> {
    let promise_violation = outcome.report.verdicts.iter().find_map(|verdict| {
        Some(format!(
            "{:?}: {}",
            verdict.promise,
            verdict.first_violation.as_ref()?.description
        ))
    });
    promise_violation.or_else(|| outcome.invariant_violations.first().cloned())
}
