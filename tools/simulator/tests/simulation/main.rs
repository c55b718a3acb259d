//! Named scenarios. Each must satisfy the history checker, and most assert more than that.

mod balancer_check;
mod balancing;
mod chains;
mod client_paths;
mod clients;
mod confirmation;
mod connection_ids;
mod crashes;
mod fleet;
mod gateway;
mod handshake_storms;
mod handshakes;
mod idle_clients;
mod join_storms;
mod known_issues;
mod lagging_packets;
mod large_drains;
mod links;
mod load;
mod losses;
mod lossy_targets;
mod matches;
#[cfg(debug_assertions)]
mod mutations;
mod overload;
mod precopy;
mod protocol_stall;
mod registry;
mod regressions;
mod replication;
mod room_recalls;
mod rooms;
mod routers;
mod scheduling;
mod seeds;
mod sources;
mod stability;
mod target_health;
mod targets;
mod zones;

use std::time::Duration;

use quic_handoff_admin::DrainPhase;
use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{Action, Outcome, Scenario, Trigger, run_scenario};

const MAX_STALL: Duration = Duration::from_millis(300);
const START: Trigger = Trigger::Time(Duration::ZERO);

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The steps of a successful handoff, in order.
fn list_successful_steps() -> impl Iterator<Item = Step> {
    Step::ALL
        .into_iter()
        .filter(|step| !matches!(step, Step::Aborted | Step::Released))
}

/// The first time that `step` is reached in a handoff from node 1 to node 2.
fn at_step(step: Step) -> Trigger {
    Trigger::Step {
        node: if step.is_on_source() { 1 } else { 2 },
        step,
        skip_count: 0,
    }
}

/// Clients on clean paths that send often, so that every stall shows.
fn create_echo_workload() -> Workload {
    let text = r#"
        [[class]]
        name = "echo"
        rtt_ms = [2, 40]
        echo = { rate_hz = 100, request_bytes = [40, 90], response_bytes = [150, 500] }
    "#;
    Workload::parse(text).unwrap()
}

/// Drains node 1, and kills it as soon as it is safe to stop.
fn create_drain(seed: u64, workload: Workload, client_count: usize) -> Scenario {
    let mut scenario = Scenario::new(seed, workload, client_count);
    scenario.routing_lag = millis(500);
    scenario
        .add_action(Trigger::Time(millis(100)), Action::drain(1))
        .add_action(Trigger::SafeToStop(1), Action::kill(1));
    scenario
}

#[track_caller]
fn run_passing(scenario: &Scenario) -> Outcome {
    let outcome = run_scenario(scenario);
    assert!(outcome.is_passed(), "{}", describe_run(scenario, &outcome));
    outcome
}

/// Also requires that every action ran, that no connection was lost, and that every drain ended safe
/// to stop.
#[track_caller]
fn run_lossless(scenario: &Scenario) -> Outcome {
    let outcome = run_passing(scenario);
    let is_drained = outcome
        .drains
        .iter()
        .all(|drain| drain.progress.phase == DrainPhase::SafeToStop);
    assert!(
        outcome.unfired_count == 0 && outcome.count_lost_connections() == 0 && is_drained,
        "{}",
        describe_run(scenario, &outcome)
    );
    outcome
}

fn describe_run(scenario: &Scenario, outcome: &Outcome) -> String {
    let log: Vec<_> = outcome
        .log
        .lines()
        .filter(|it| !it.contains("reaches"))
        .take(200)
        .collect();
    format!(
        "seed {}, {:?}\n{}\n{outcome}{} lost, {} unfired, {:?}",
        scenario.seed,
        scenario.actions,
        log.join("\n"),
        outcome.count_lost_connections(),
        outcome.unfired_count,
        outcome.totals
    )
}

/// The longest stall of a client whose own path is not impaired.
fn compute_max_stall(outcome: &Outcome) -> Duration {
    let clients = outcome.clients.iter().filter(|client| !client.is_impaired);
    clients.filter_map(|client| client.stall).max().unwrap()
}

#[track_caller]
fn assert_stall_is_bounded(scenario: &Scenario, outcome: &Outcome) {
    let stall = compute_max_stall(outcome);
    assert!(
        stall <= MAX_STALL,
        "stall of {stall:?} in {}",
        describe_run(scenario, outcome)
    );
}
