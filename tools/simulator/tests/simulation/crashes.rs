//! A node crashes. Its clients are reset, and no connection that is alive anywhere is.

use std::time::Duration;

use quic_handoff_checker::Promise;
use quic_handoff_handoff::Step;
use quic_handoff_load::Outcome::{Completed, Lost};
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger, generate_scenario,
};

use crate::{
    START, at_step, create_drain, create_echo_workload, describe_run, millis, run_passing,
};

fn at_time(time_ms: u64) -> Trigger {
    Trigger::Time(millis(time_ms))
}

fn restart_node(node: u16) -> Action {
    Action::Kill {
        member: Member::Node(node),
        restart_after: Some(millis(20)),
    }
}

fn drain_to(node: u16, target: u16) -> Action {
    let targets = vec![target];
    Action::Drain { node, targets }
}

/// Clients that hear nothing keep sending with the IDs of node 1.
fn create_unreachable_clients(duration: Duration) -> Scenario {
    let mut scenario = Scenario::new(1, create_echo_workload(), 4);
    scenario.node_count = 4;
    let cut = Action::CutClients {
        clients: 0..4,
        direction: Direction::Inbound,
        duration,
        rebinds: false,
    };
    scenario.add_action(START, cut);
    scenario
}

pub fn create_crash_of_first_owner() -> Scenario {
    let mut scenario = create_unreachable_clients(millis(1500));
    scenario
        .add_action(at_time(50), drain_to(1, 2))
        .add_action(Trigger::SafeToStop(1), Action::Undrain(1))
        .add_action(Trigger::SafeToStop(1), drain_to(2, 3).delay_by(millis(100)))
        .add_action(Trigger::SafeToStop(2), restart_node(1));
    scenario
}

pub fn create_crash_while_the_owner_is_paused() -> Scenario {
    let mut scenario = create_unreachable_clients(millis(1500));
    let pause = Action::Pause {
        member: Member::Node(2),
        duration: millis(1500),
    };
    scenario
        .add_action(at_time(50), drain_to(1, 2))
        .add_action(Trigger::SafeToStop(1), Action::Undrain(1))
        .add_action(Trigger::SafeToStop(1), pause.delay_by(millis(100)))
        .add_action(
            Trigger::SafeToStop(1),
            restart_node(1).delay_by(millis(150)),
        );
    scenario
}

#[track_caller]
fn assert_clients_are_reset(scenario: &Scenario) {
    for client in run_passing(scenario).clients {
        assert_eq!(
            client.outcome,
            Lost("reset by peer".into()),
            "{:?}",
            scenario.actions
        );
    }
}

#[test]
fn restart_or_declaration_resets_the_clients_behind_any_ingress() {
    for ingress in [Ingress::Relay, Ingress::Direct, Ingress::Ecmp] {
        let declaration = Action::DeclareDead(1).delay_by(millis(1200));
        for actions in [vec![restart_node(1)], vec![Action::kill(1), declaration]] {
            let mut scenario = Scenario::new(1, create_echo_workload(), 6);
            (scenario.ingress, scenario.worker_count) = (ingress, 2);
            scenario.router_count = u8::from(ingress != Ingress::Ecmp);
            for action in actions {
                scenario.add_action(at_time(100), action);
            }
            assert_clients_are_reset(&scenario);
        }
    }
}

#[test]
fn connections_that_have_left_a_crashed_node_survive_with_its_ids() {
    for (mut scenario, keeps_generations) in [
        (create_crash_of_first_owner(), false),
        (create_crash_of_first_owner(), true),
        (create_crash_while_the_owner_is_paused(), false),
        (create_crash_while_the_owner_is_paused(), true),
    ] {
        scenario.keeps_generations = keeps_generations;
        let outcome = run_passing(&scenario);
        assert_eq!(outcome.unfired_count, 0);
        assert!(
            outcome
                .clients
                .iter()
                .all(|client| client.outcome == Completed)
        );
    }
}

/// The client has only the source's IDs, and the source is powered off.
#[test]
fn connection_that_dies_with_its_target_is_reset_with_the_source_token() {
    for step in [Step::CommitReceived, Step::Activated] {
        let mut scenario = create_drain(1, create_echo_workload(), 1);
        scenario.node_count = 2;
        scenario.add_action(at_step(step), restart_node(2));
        assert_clients_are_reset(&scenario);
    }
}

/// The clients never get the IDs of a later owner.
#[test]
fn client_with_the_ids_of_a_drained_node_is_reset_after_its_owner_crashes() {
    for ingress in [Ingress::Relay, Ingress::Ecmp] {
        for after_drain in [Action::kill(1), restart_node(1), Action::Undrain(1)] {
            let mut scenario = create_unreachable_clients(millis(3000));
            (scenario.ingress, scenario.worker_count) = (ingress, 2);
            scenario.router_count = u8::from(ingress != Ingress::Ecmp);
            scenario
                .add_action(at_time(50), drain_to(1, 2))
                .add_action(Trigger::SafeToStop(1), after_drain)
                .add_action(Trigger::SafeToStop(1), drain_to(2, 3))
                .add_action(Trigger::SafeToStop(2), Action::kill(2))
                .add_action(Trigger::SafeToStop(2), restart_node(3));
            assert_clients_are_reset(&scenario);
        }
    }
}

#[test]
fn survivor_query_of_a_drained_node_spares_its_connections_on_other_targets() {
    let mut scenario = Scenario::new(1, create_echo_workload(), 12);
    scenario.node_count = 4;
    let cut = Action::CutClients {
        clients: 0..12,
        direction: Direction::Inbound,
        duration: millis(2500),
        rebinds: false,
    };
    let targets = vec![2, 3];
    scenario
        .add_action(START, cut)
        .add_action(at_time(50), Action::Drain { node: 1, targets })
        .add_action(Trigger::SafeToStop(1), Action::kill(1))
        .add_action(Trigger::SafeToStop(1), restart_node(3));
    let clients = run_passing(&scenario).clients;
    let counts = [Completed, Lost("reset by peer".into())]
        .map(|outcome| clients.iter().filter(|it| it.outcome == outcome).count());
    assert!(
        !counts.contains(&0) && counts[0] + counts[1] == 12,
        "{counts:?}"
    );
}

#[test]
fn survivor_query_of_a_drained_node_spares_the_connections_that_it_takes_afterwards() {
    let mut scenario = create_unreachable_clients(millis(3000));
    let cut = Action::CutClients {
        clients: 4..20,
        direction: Direction::Inbound,
        duration: millis(1500),
        rebinds: false,
    };
    scenario
        .add_action(at_time(50), drain_to(1, 4))
        .add_action(Trigger::SafeToStop(1), drain_to(4, 3))
        .add_action(Trigger::SafeToStop(4), Action::kill(4))
        .add_action(Trigger::SafeToStop(4), Action::Undrain(1))
        .add_action(Trigger::SafeToStop(4), Action::Connect(16))
        .add_action(Trigger::SafeToStop(4), cut.delay_by(millis(100)))
        .add_action(Trigger::SafeToStop(4), drain_to(2, 1).delay_by(millis(100)))
        .add_action(
            Trigger::SafeToStop(4),
            restart_node(3).delay_by(millis(110)),
        );
    let clients = run_passing(&scenario).clients;
    assert_eq!(clients[0].outcome, Lost("reset by peer".into()));
}

/// Adds the crash and restart of one more node to generated scenarios, so that a survivor query runs among
/// their handoffs, pauses and partitions.
fn check_added_crashes(seeds: std::ops::Range<u64>) {
    let mut failures = Vec::new();
    for seed in seeds {
        let mut scenario = generate_scenario(seed);
        let node = 1 + (seed % u64::from(scenario.node_count)) as u16;
        let (trigger, _) = scenario.actions[seed as usize / 4 % scenario.actions.len()];
        scenario.allows_refusal = true;
        scenario.add_action(trigger, restart_node(node).delay_by(millis(seed % 7 * 20)));
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        if outcome.report.list_violated().contains(&Promise::P6) {
            failures.push(format!(
                "seed {seed}: {}",
                describe_run(&scenario, &outcome)
            ));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn crash_added_to_generated_scenarios_resets_no_live_connection() {
    check_added_crashes(0..100);
}

#[test]
#[ignore = "needs 10 minutes of CPU time"]
fn crash_added_to_many_generated_scenarios_resets_no_live_connection() {
    std::thread::scope(|scope| {
        for start in (0..4).map(|index| index * 5_000) {
            scope.spawn(move || check_added_crashes(start..start + 5_000));
        }
    });
}

#[test]
fn checker_allows_the_reset_of_a_dead_connection_that_its_client_closes_meanwhile() {
    for close_time_ms in (130..200).step_by(10) {
        let mut scenario = Scenario::new(1, create_echo_workload(), 6);
        let close = Action::Close {
            clients: 0..6,
            is_graceful: false,
        };
        scenario
            .add_action(at_time(100), restart_node(1))
            .add_action(at_time(close_time_ms), close);
        run_passing(&scenario);
    }
}

#[test]
fn clients_are_reset_before_routers_have_learned_of_the_restart() {
    let mut scenario = Scenario::new(1, create_echo_workload(), 6);
    scenario.routing_lag = millis(2000);
    let close = Action::Close {
        clients: 0..6,
        is_graceful: false,
    };
    scenario
        .add_action(at_time(100), restart_node(1))
        .add_action(at_time(800), close);
    assert_clients_are_reset(&scenario);
}

fn create_listener_workload() -> Workload {
    let text = r#"
        [connection]
        idle_timeout = "30s"
        keep_alive_interval = "10s"

        [[class]]
        name = "listener"
        rtt_ms = 2
        ticks = { rate_hz = 2, bytes = 100 }
    "#;
    Workload::parse(text).unwrap()
}

/// An overloaded node drops packets like this link, and so loses the router's first triggers.
#[test]
fn clients_that_only_listen_are_reset_although_their_first_triggers_are_lost() {
    let mut scenario = Scenario::new(1, create_listener_workload(), 30);
    let loss = Action::ImpairLink {
        members: [Member::Router(0), Member::Node(1)],
        direction: Direction::Outbound,
        conditions: LinkConditions {
            loss_rate: 0.3,
            ..Default::default()
        },
        duration: millis(1_500),
    };
    let close = Action::Close {
        clients: 0..30,
        is_graceful: false,
    };
    scenario
        .add_action(at_time(200), restart_node(1))
        .add_action(at_time(200), loss)
        .add_action(at_time(5_000), close);
    assert_clients_are_reset(&scenario);
}

#[test]
fn clients_that_only_listen_are_reset_before_their_keep_alive() {
    for ingress in [Ingress::Relay, Ingress::Direct] {
        let mut scenario = Scenario::new(1, create_listener_workload(), 6);
        (scenario.ingress, scenario.routing_lag) = (ingress, millis(500));
        let close = Action::Close {
            clients: 0..6,
            is_graceful: false,
        };
        scenario
            .add_action(at_time(200), restart_node(1))
            .add_action(at_time(1100), close);
        assert_clients_are_reset(&scenario);
    }
}

#[test]
fn restarted_node_resets_its_last_generation_while_another_node_is_silent() {
    for ingress in [Ingress::Relay, Ingress::Direct, Ingress::Ecmp] {
        let mut scenario = Scenario::new(1, create_echo_workload(), 6);
        (scenario.ingress, scenario.keeps_generations) = (ingress, true);
        (scenario.node_count, scenario.worker_count) = (3, 2);
        scenario.router_count = u8::from(ingress != Ingress::Ecmp);
        scenario
            .add_action(at_time(50), Action::kill(3))
            .add_action(at_time(100), restart_node(1));
        assert_clients_are_reset(&scenario);
    }
}
