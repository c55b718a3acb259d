//! `drain`.

mod hold;
mod joint;
mod routers;

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_admin::{
    Client, DrainOptions, DrainPhase, DrainPlan, DrainProgress, NodeStatus, TimeoutAction,
};
use quic_handoff_types::ServerId;
use serde::Serialize;

use crate::node_set::NodeSet;
use crate::output::{print_json, print_json_outcome, print_outcome, print_progress, print_result};
use crate::site::parse_server_id;

const EXIT_REFUSED: u8 = 3;
const EXIT_TIMED_OUT: u8 = 4;
const EXIT_CANCELLED: u8 = 5;
pub const EXIT_LOST: u8 = 6;

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 done, 1 error, 2 usage, 3 refused, 4 timed out, 5 cancelled,\n\
    6 done, but a target failed with connections on it.\n\
    The drain continues if this command is interrupted. `undrain` cancels it."
)]
pub struct Arguments {
    #[command(flatten)]
    nodes: NodeSet,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Check the targets' capacity, versions and configuration, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Move at most N connections of each node, and leave its state as it is
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..), conflicts_with = "on_timeout")]
    limit: Option<u64>,
    /// Move connections only to these nodes
    #[arg(long = "target", value_name = "ID", value_delimiter = ',', value_parser = parse_server_id)]
    targets: Vec<ServerId>,
    #[command(flatten)]
    deadline: DeadlineOptions,
    /// Return once the drain has started. `status` shows its progress
    #[arg(long, conflicts_with = "dry_run")]
    detach: bool,
    /// Keep the members drained through restarts and rollouts, until `undrain`
    #[arg(long, conflicts_with_all = ["dry_run", "limit"])]
    hold: bool,
    /// What `status` shows for the hold, such as a ticket's number
    #[arg(long, value_name = "TEXT", requires = "hold", value_parser = hold::parse_reason)]
    reason: Option<String>,
}

#[derive(clap::Args)]
pub struct DeadlineOptions {
    /// The deadline of a drain [default: 30s, and 2m for a router]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// What happens to connections that remain at the deadline [default: keep]
    #[arg(long, value_name = "ACTION")]
    on_timeout: Option<OnTimeout>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OnTimeout {
    /// They stay, and the drain fails
    Keep,
    /// They are closed
    Close,
}

impl DeadlineOptions {
    pub fn to_drain_options(&self) -> DrainOptions {
        self.override_options(DrainOptions::default())
    }

    /// How long a balancer may take to remove or add a router.
    pub fn get_router_timeout(&self) -> Duration {
        (self.timeout).unwrap_or(quic_handoff_config::RouterDrainConfig::default().balancer_timeout)
    }

    fn override_options(&self, options: DrainOptions) -> DrainOptions {
        let convert = |timeout: Duration| timeout.as_millis().try_into().unwrap_or(u64::MAX);
        DrainOptions {
            timeout_ms: self.timeout.map_or(options.timeout_ms, convert),
            on_timeout: match self.on_timeout {
                None => options.on_timeout,
                Some(OnTimeout::Keep) => TimeoutAction::Keep,
                Some(OnTimeout::Close) => TimeoutAction::Close,
            },
            ..options
        }
    }

    /// Fails if a full drain of the node with `status` would join one that has other values for the
    /// options that were given, `targets` among them.
    pub fn check_running_drain(&self, status: &NodeStatus, targets: &[ServerId]) -> Result<()> {
        let running = (status.drain.as_ref()).and_then(|drain| drain.options.as_deref());
        let Some(running) = running.filter(|options| options.limit.is_none()) else {
            return Ok(());
        };
        let requested = self.override_options(running.clone());
        let has_other_targets = !targets.is_empty()
            && BTreeSet::from_iter(targets) != BTreeSet::from_iter(&running.targets);
        for (name, is_different) in [
            ("--target", has_other_targets),
            ("--timeout", requested.timeout_ms != running.timeout_ms),
            ("--on-timeout", requested.on_timeout != running.on_timeout),
        ] {
            ensure!(
                !is_different,
                "a drain with another `{name}` is in progress; omit the option to join it, or cancel it with `undrain`"
            );
        }
        Ok(())
    }
}

pub fn run_drain(arguments: &Arguments) -> Result<ExitCode> {
    if arguments.hold {
        hold::check_nodes(&arguments.nodes)?;
    }
    let exit_code = drain_nodes(arguments)?;
    if arguments.hold
        && ![EXIT_REFUSED, EXIT_CANCELLED]
            .map(ExitCode::from)
            .contains(&exit_code)
    {
        hold::store_holds(
            &arguments.nodes,
            arguments.reason.clone().unwrap_or_default(),
        )?;
    }
    Ok(exit_code)
}

fn drain_nodes(arguments: &Arguments) -> Result<ExitCode> {
    let options = DrainOptions {
        limit: arguments.limit,
        targets: arguments.targets.clone(),
        ..arguments.deadline.to_drain_options()
    };
    let Some(selection) = arguments.nodes.to_single_node() else {
        return joint::run_joint_drain(arguments, options);
    };
    let (mut client, status) = selection.connect()?;
    let subject = format!("node {}", status.server_id);
    (arguments.deadline).check_running_drain(&status, &options.targets)?;
    if arguments.dry_run {
        let plan = client.plan_drain(&options)?;
        return report_plan(arguments, &subject, &plan, &plan);
    }
    let progress = drain_node(arguments, &mut client, status.server_id, &options)?;
    report_progress(arguments, &subject, &progress, &progress)
}

/// Prints the progress until the drain has ended, unless the command detaches.
fn drain_node(
    arguments: &Arguments,
    client: &mut Client,
    server_id: ServerId,
    options: &DrainOptions,
) -> Result<DrainProgress> {
    let mut progress = if arguments.detach {
        client.start_drain(options)?
    } else {
        let mut previous_line = String::new();
        client.run_drain(options, |progress| {
            let line = progress.to_string();
            if line != previous_line {
                print_progress(format_args!("node {server_id}: {line}"));
                previous_line = line;
            }
        })?
    };
    // A node of an earlier release reports neither count.
    progress.unconfirmed = progress.moved.saturating_sub(progress.confirmed);
    Ok(progress)
}

fn report_plan(
    arguments: &Arguments,
    subject: &str,
    plan: &DrainPlan,
    json: &impl Serialize,
) -> Result<ExitCode> {
    if arguments.json {
        print_json(json)?;
    } else {
        print_result(format_args!("{subject}: {}", describe_plan(plan)))?;
    }
    Ok(ExitCode::from(match plan.reasons.is_empty() {
        true => 0,
        false => EXIT_REFUSED,
    }))
}

fn report_progress(
    arguments: &Arguments,
    subject: &str,
    progress: &DrainProgress,
    json: &impl Serialize,
) -> Result<ExitCode> {
    let exit_status = match progress.phase {
        DrainPhase::Refused => EXIT_REFUSED,
        DrainPhase::TimedOut => EXIT_TIMED_OUT,
        DrainPhase::Cancelled => EXIT_CANCELLED,
        _ if progress.has_losses() => EXIT_LOST,
        _ => 0,
    };
    let summary = format!("{subject}: {progress}");
    if arguments.json {
        print_json_outcome(json)?;
    }
    if arguments.json || exit_status != 0 {
        print_progress(summary);
    } else {
        print_outcome(summary);
    }
    Ok(ExitCode::from(exit_status))
}

fn describe_plan(plan: &DrainPlan) -> String {
    let unplaced_count = plan.count_unplaced();
    let moved_count = plan.connections - unplaced_count;
    let mut text = if !plan.reasons.is_empty() {
        format!("a drain would be refused: {}", plan.reasons.join("; "))
    } else if unplaced_count > 0 {
        format!("a drain would close {unplaced_count} connections, and move {moved_count}")
    } else {
        format!("a drain would move {moved_count} connections")
    };
    for target in &plan.targets {
        text += &format!(
            "\n  node {} would take about {}, and has capacity for {}",
            target.server_id, target.connections, target.free_capacity
        );
        if let Some(mut load) = target.load {
            let percent = 100.0 * load.compute_utilization();
            load.used +=
                (plan.cost).scale(target.connections as f64 / plan.connections.max(1) as f64);
            let final_percent = 100.0 * load.compute_utilization();
            text += &format!("; its load would go from {percent:.0}% to {final_percent:.0}%");
        }
    }
    for target in &plan.rejected_targets {
        text += &format!(
            "\n  node {} is not a target: {}",
            target.server_id, target.reason
        );
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dry_run_says_that_connections_without_a_target_would_be_closed() {
        let plan = DrainPlan {
            connections: 400,
            ..DrainPlan::default()
        };
        assert_eq!(
            describe_plan(&plan),
            "a drain would close 400 connections, and move 0"
        );
    }
}
