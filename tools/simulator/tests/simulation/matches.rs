//! Rooms with large states and timers, on slow or distant peer links.

use quic_handoff_admin::DrainPhase;
use quic_handoff_checker::Promise::{P4, P5};
use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, LinkConditions, Member, Scenario, Trigger, generate_scenario, run_scenario,
};

use crate::{START, describe_run, millis, run_lossless, run_passing};

fn create_room_workload(member_count: usize, rtt_ms: u32, chat: &str) -> Workload {
    let text = format!(
        "rooms = {{ members = {member_count}, {chat} }}
        class = [{{ name = 'member', rtt_ms = {rtt_ms} }}]"
    );
    Workload::parse(&text).unwrap()
}

#[test]
fn random_scenarios_with_copies_timers_and_releases_keep_the_promises() {
    let mut scenarios: Vec<_> = (112..400).step_by(13).map(generate_scenario).collect();
    scenarios.iter_mut().for_each(Scenario::enable_matches);
    assert!(scenarios.len() > 20);
    scenarios.iter().for_each(|it| _ = run_passing(it));
}

#[test]
fn random_scenarios_with_busy_rooms_keep_the_promises() {
    for seed in (112..400).step_by(29) {
        let mut scenario = generate_scenario(seed);
        scenario.enable_matches();
        scenario.matches.empty_lifetime = None;
        scenario.matches.call_duration = Some(millis(150));
        run_passing(&scenario);
    }
}

#[test]
fn copy_that_a_slow_link_cannot_finish_closes_no_member_of_a_busy_room() {
    let workload = create_room_workload(24, 100, "chat_rate_hz = 6, chat_bytes = 4000");
    let mut scenario = Scenario::new(1, workload, 24);
    let slow_link = Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Both,
        conditions: LinkConditions {
            mbit_s: Some(50),
            ..LinkConditions::default()
        },
        duration: millis(4_000),
    };
    scenario
        .add_action(START, slow_link)
        .add_action(Trigger::Time(millis(1_000)), Action::drain(1));
    let outcome = run_lossless(&scenario);
    assert_eq!(outcome.drains[0].progress.phase, DrainPhase::SafeToStop);
}

#[test]
fn short_outage_after_a_join_moves_no_room_to_the_joiners_node() {
    for seed in 0..8 {
        let workload = create_room_workload(12, 2, "chat_rate_hz = 0.01, chat_bytes = 40");
        let mut scenario = Scenario::new(seed, workload, 4);
        let activation = Trigger::Step {
            node: 1,
            step: Step::Activated,
            skip_count: 0,
        };
        let outage = Action::Partition {
            members: vec![Member::Node(1)],
            direction: Direction::Inbound,
            duration: millis(250),
        };
        scenario
            .add_action(Trigger::Time(millis(200)), Action::Connect(2))
            .add_action(activation, outage);
        let outcome = run_passing(&scenario);
        assert_eq!(outcome.clients[0].owners.len(), 1, "seed {seed}");
    }
}

#[test]
fn close_after_sigterm_is_excused_only_without_a_target() {
    let workload = create_room_workload(2, 20, "chat_rate_hz = 1, chat_bytes = 40");
    let mut scenario = Scenario::new(0, workload, 2);
    scenario.matches.refuses_freeze = true;
    scenario.add_action(Trigger::Time(millis(500)), Action::Terminate(1));
    let outcome = run_scenario(&scenario);
    let description = describe_run(&scenario, &outcome);
    assert_eq!(outcome.report.list_violated(), [P4, P5], "{description}");

    scenario.add_action(START, Action::kill(2));
    assert_eq!(run_passing(&scenario).count_lost_connections(), 2);
}
