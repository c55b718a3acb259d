//! Large drains, which send no packet to most of their idle clients.

use quic_handoff_checker::Promise;
use quic_handoff_routing::MAX_COMMITTED_KEYS;
use quic_handoff_simulator::{Direction, Ingress, LinkConditions, Member};

use super::*;

const CLIENT_COUNT: usize = 2_400;
const DRAIN_TIME: Duration = millis(2_500);

/// Drains node 1, and kills it once it is safe to stop. Each client sends a request in 5 s.
fn create_idle_drain(seed: u64, node_count: u16) -> Scenario {
    let text = r#"
        [connection]
        idle_timeout = "30s"
        keep_alive_interval = "10s"

        [[class]]
        name = "idle"
        rtt_ms = [2, 20]
        echo = { rate_hz = 0.2, poisson = true, request_bytes = [50, 200], response_bytes = [200, 2000] }
    "#;
    let mut scenario = Scenario::new(seed, Workload::parse(text).unwrap(), CLIENT_COUNT);
    (scenario.node_count, scenario.defers_arrivals) = (node_count, true);
    scenario.min_duration = millis(12_000);
    scenario
        .add_action(Trigger::Time(DRAIN_TIME), Action::drain(1))
        .add_action(Trigger::SafeToStop(1), Action::kill(1));
    scenario
}

#[track_caller]
fn assert_clients_survive(scenario: &Scenario) -> Outcome {
    let outcome = run_lossless(scenario);
    let totals = &outcome.totals;
    assert!(totals.deferred_count >= 200, "{totals:?}");
    assert!(
        totals.compact_arrival_count * 10 >= totals.deferred_count * 9,
        "{totals:?}"
    );
    assert!(totals.compaction_count >= CLIENT_COUNT as u64, "{totals:?}");
    outcome
}

#[test]
fn idle_clients_reach_their_target_with_the_ids_of_a_stopped_source() {
    for ingress in [Ingress::Relay, Ingress::Direct, Ingress::Ecmp] {
        let mut scenario = create_idle_drain(0, 3);
        scenario.ingress = ingress;
        scenario.router_count = u8::from(ingress != Ingress::Ecmp);
        assert_stall_is_bounded(&scenario, &assert_clients_survive(&scenario));
    }
}

#[test]
fn idle_clients_survive_a_second_drain_and_lossy_links_before_their_next_packet() {
    let mut scenario = create_idle_drain(1, 3);
    let loss = Action::ImpairLink {
        members: [Member::Node(2), Member::Node(3)],
        direction: Direction::Both,
        conditions: LinkConditions {
            loss_rate: 0.05,
            ..LinkConditions::default()
        },
        duration: millis(10_000),
    };
    scenario
        .add_action(START, loss)
        .add_action(Trigger::SafeToStop(1), Action::drain(2))
        .add_action(Trigger::SafeToStop(2), Action::kill(2));
    assert_clients_survive(&scenario);
}

#[test]
fn idle_clients_return_from_a_target_whose_replies_stop_during_the_drain() {
    let mut scenario = create_idle_drain(2, 3);
    scenario.ingress = Ingress::Direct;
    let trigger = Trigger::Step {
        node: 2,
        step: Step::Activated,
        skip_count: 45,
    };
    scenario.add_action(trigger, Action::DropReplies(2));
    let progress = &assert_clients_survive(&scenario).drains[0].progress;
    assert!(progress.returned > 500, "{progress:?}");
}

/// The drain ends early, so most clients have only the IDs of a node that still serves.
#[test]
fn idle_clients_of_a_crashed_target_are_reset_by_their_source() {
    for (ingress, restart_after) in [(Ingress::Relay, Some(millis(50))), (Ingress::Ecmp, None)] {
        let mut scenario = create_idle_drain(0, 2);
        (scenario.ingress, scenario.allows_refusal) = (ingress, true);
        scenario.router_count = u8::from(ingress != Ingress::Ecmp);
        scenario.drain_duration = millis(1_000);
        scenario.actions.truncate(1);
        let member = Member::Node(2);
        let trigger = Trigger::Step {
            node: 2,
            step: Step::Activated,
            skip_count: 0,
        };
        let crash = Action::Kill {
            member,
            restart_after,
        };
        scenario
            .add_action(trigger, Action::Undrain(1).delay_by(millis(850)))
            .add_action(trigger, crash.delay_by(millis(1_200)))
            .add_action(trigger, Action::DeclareDead(2).delay_by(millis(2_500)));
        // The checker takes a connection for in doubt until its target has sent a packet, so P4 is not checked.
        let outcome = run_scenario(&scenario);
        let violated = outcome.report.list_violated();
        assert!(violated.iter().all(|it| *it == Promise::P4), "{outcome}");
        assert!(outcome.totals.deferred_count > MAX_COMMITTED_KEYS as u64);
        assert_eq!(outcome.drains[0].progress.safe_to_stop_ms, None);
        let mut counts = std::collections::BTreeMap::<_, usize>::new();
        for client in &outcome.clients {
            *counts.entry(format!("{:?}", client.outcome)).or_default() += 1;
        }
        assert_eq!(
            Vec::from_iter(counts.keys()),
            ["Completed", "Lost(\"reset by peer\")"],
            "{counts:?}"
        );
    }
}

/// Over 32 nodes, a lookup depends on the registry. The dead node's clients keep other lookups failing.
#[test]
fn clients_that_missed_a_drain_are_found_in_a_large_site_with_a_dead_node() {
    let mut scenario = create_idle_drain(1, 36);
    (scenario.defers_arrivals, scenario.has_router_nat) = (false, true);
    (scenario.client_count, scenario.router_count) = (60, 2);
    scenario.actions.clear();
    let cut = Action::CutClients {
        clients: 0..30,
        direction: Direction::Both,
        duration: millis(5_000),
        rebinds: true,
    };
    let stop = Action::Kill {
        member: Member::Node(1),
        restart_after: Some(millis(1_000)),
    };
    scenario
        .add_action(START, Action::Connect(200))
        .add_action(Trigger::Time(millis(1_000)), Action::kill(35))
        .add_action(Trigger::Time(millis(2_000)), cut)
        .add_action(Trigger::Time(DRAIN_TIME), Action::drain(1))
        .add_action(Trigger::Time(millis(4_500)), Action::drain(36))
        .add_action(Trigger::SafeToStop(36), Action::kill(36))
        .add_action(Trigger::SafeToStop(1), stop);
    let outcome = run_passing(&scenario);
    assert_eq!(outcome.drains[0].progress.unconfirmed, 30);
    let mut initial_clients = outcome.clients[..scenario.client_count].iter();
    assert!(initial_clients.all(|it| it.outcome == quic_handoff_load::Outcome::Completed));
}
