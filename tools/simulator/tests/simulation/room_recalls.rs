//! Rooms that leave a target again, because some members acknowledge none of its packets.

use quic_handoff_simulator::{Ingress, Member, create_rooms_workload};

use super::*;

/// Node 1 has 24 clients whose rooms never change.
fn create_scenario(seed: u64, node_count: u16) -> Scenario {
    let mut scenario = create_drain(seed, create_rooms_workload(), 24);
    let rooms = scenario.workload.rooms.as_mut().unwrap();
    rooms.mean_membership_duration = None;
    (scenario.ingress, scenario.node_count) = (Ingress::Direct, node_count);
    scenario
}

/// Drains node 1 to node 2 while node 3 is paused.
fn create_drain_beside_silent_node(seed: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 3);
    let drain = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    scenario.actions[0] = (Trigger::Time(millis(2_000)), drain);
    let pause = Action::Pause {
        member: Member::Node(3),
        duration: millis(14_000),
    };
    scenario.add_action(Trigger::Time(millis(500)), pause);
    scenario.workload.connection.idle_timeout = millis(8_000);
    scenario
}

#[track_caller]
fn assert_rooms_come_back(scenario: &Scenario) {
    let outcome = run_passing(scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(outcome.count_lost_connections(), 0, "{progress:?}");
    assert!(progress.returned > 0, "{progress:?}");
    assert!(!progress.has_losses(), "{progress:?}");
}

#[test]
fn room_with_an_unreached_member_comes_back_beside_a_silent_node() {
    for seed in 0..2 {
        let mut scenario = create_drain_beside_silent_node(seed);
        scenario.max_unreached_count = 1;
        scenario.add_action(START, Action::DropReplies(2));
        assert_rooms_come_back(&scenario);
    }
}

#[test]
fn confirmed_rooms_come_back_beside_a_silent_node_if_the_last_path_check_fails() {
    let mut scenario = create_drain_beside_silent_node(0);
    let block = Action::BlockTunnel {
        sender: Member::Router(0),
        receiver: Member::Node(2),
        first_worker: 0,
    };
    scenario.add_action(Trigger::Emptied(1), block.delay_by(millis(300)));
    assert_rooms_come_back(&scenario);
}
